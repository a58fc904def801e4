"""Where the splitter cuts texts whose layout hardly shows their rows and clauses."""

import pytest
from support.client import encode_json_lines


@pytest.fixture
def split_text(start_cluster):
    client = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, etcd_members=1).client

    def store_document(text):
        body = encode_json_lines([{"id": "a", "text": text}])
        client.send_request("POST", "/v1/documents", body).expect_json()
        return [passage["text"] for passage in client.list_passages()]

    return store_document


@pytest.mark.parametrize("title", ["", "Price list\n\nItem\n\nService\n\nPrice\n\n"])
@pytest.mark.parametrize("unit", ["", " EUR"])
def test_table_with_one_cell_in_each_paragraph_is_cut_between_rows(split_text, title, unit):
    rows = [f"Item A{index}x\n\nMaintenance of the production line\n\n{index}00{unit}" for index in range(60)]
    passages = split_text(title + "\n\n".join(rows))
    assert [row for row in rows if not any(row in passage for passage in passages)] == []


@pytest.mark.parametrize("header", ["", "Service\n\nPrice\n\nBilling\n\n"])
@pytest.mark.parametrize("total", ["", "\n\nTotal\n\n9000 EUR"])
def test_table_with_a_header_and_a_total_is_cut_between_rows(split_text, header, total):
    rows = [f"Maintenance of the line\n\n{index}00 EUR\n\nMonthly in advance" for index in range(1, 97)]
    passages = split_text(header + "\n\n".join(rows) + total)
    assert [row for row in rows if not any(row in passage for passage in passages)] == []


def test_double_spaced_sentence_is_no_table(split_text):
    lines = [
        "the board shall nominate one more director as long as",
        "the holder keeps 35% of all shares and",
    ] * 4
    text = "\n\n".join(
        [*lines, "the holder has given its advance written approval.", "The company pays all costs " * 4]
    )
    assert any("shares and\n\nthe holder has given" in passage for passage in split_text(text))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text does not show which cells form a row")
def test_table_with_only_words_in_its_cells_is_cut_between_rows(split_text):
    names = [first + second for first in "BCDFGHKLMN" for second in "aeiouy"]
    rows = [f"Team {name}\n\nMaintenance of the production line\n\nSite {name}" for name in names]
    passages = split_text("\n\n".join(rows))
    assert [row for row in rows if not any(row in passage for passage in passages)] == []


def test_clause_after_a_semicolon_on_the_same_line_starts_a_passage(split_text):
    clauses = [f"1.{index} The buyer pays the fees of each delivery in thirty days;" for index in range(1, 6)]
    assert split_text(" ".join(clauses)) == clauses


def test_list_of_references_starts_no_passage(split_text):
    text = "1.1 These clauses survive the end of this agreement: Term; 1.2 Fees; 1.3 Taxes; 1.4 Audits."
    assert split_text(text) == [text]


def test_chinese_reference_to_the_next_clause_starts_no_passage(split_text):
    assert len(split_text("3.2.1 甲方应当按期付款。\n3.2.2的期限不适用于本条。")) == 1


@pytest.mark.parametrize("start", ["These clauses survive: Fees;", "After the term, clauses 7.3 Fees;"])
def test_reference_with_a_long_title_starts_no_passage(split_text, start):
    text = f"8.1 {start} 8.2 Confidential Information and the Return of Materials upon Expiry; and 9.1 Law."
    assert split_text(text) == [text]


@pytest.mark.parametrize("prefix", ["", "1."])
def test_japanese_title_that_starts_like_a_particle_starts_a_passage(split_text, prefix):
    suffix = "" if prefix else "."
    clauses = [
        f"{prefix}{index}{suffix} {title}\n譲渡人は{title}を定める。"
        for index, title in enumerate(["目的", "のれん", "対価"], 1)
    ]
    assert split_text("\n\n".join(clauses)) == clauses


def test_double_spaced_chinese_sentence_stays_whole(split_text):
    text = "\n\n".join(f"{party}方应当按期付款" * 5 for party in "甲乙丙丁戊己") + "。"
    assert split_text(text) == [text]


def test_list_without_punctuation_is_not_double_spaced_text(split_text):
    items = [f"- Maintenance and repair of all production lines at the site in {city}" for city in "ABCDEFGH"]
    assert split_text("\n\n".join(items)) == ["\n\n".join(items[:4]), "\n\n".join(items[4:])]


@pytest.mark.parametrize(
    "page_end",
    [
        "By: Ann Smith\nTitle: Director\n\n[SIGNATURE PAGE TO THE MASTER SERVICES AGREEMENT]",
        "Maintenance      100 per month\nConsulting       200 per month",
    ],
)
def test_exhibit_after_a_page_without_a_full_stop_starts_a_passage(split_text, page_end):
    exhibit = "EXHIBIT A\n\nThe fees are fixed."
    assert split_text(f"{page_end}\n\f{exhibit}") == [page_end, exhibit]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reference resembles the next clause")
def test_reference_that_continues_the_numbering_starts_no_passage(split_text):
    text = (
        "5.1 The buyer pays each invoice as is described in Sections 4.1 (Credit) and\n5.2 (Transfer) below."
    )
    assert split_text(text) == [text]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest of the row resembles a paragraph")
def test_row_stays_whole_if_its_page_ends_with_a_sentence(split_text):
    rows = [
        f"{term} Event      means a sale of all or most of the assets."
        for term in ["Exit", "Call", "Sale", "Drag"]
    ]
    assert len(split_text("\n\n".join(rows) + "\n\f" + "It also includes a merger of the Company. " * 3)) == 1

"""Where the splitter cuts texts whose layout hardly shows their clauses."""

import pytest
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("splitter_cuts")


@pytest.fixture(scope="module")
def split_text(start_module_cluster):
    client = start_module_cluster(
        shards=1, replicas=1, nodes=1, gateways=1, controllers=1, etcd_members=1
    ).client

    def store_document(text):
        body = encode_json_lines([{"id": "a", "text": text}])
        client.send_request("POST", "/v1/documents", body).expect_json()
        return [passage["text"] for passage in client.list_passages()]

    return store_document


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


def test_list_without_punctuation_is_cut_between_items(split_text):
    items = [f"- Maintenance and repair of all production lines at the site in {city}" for city in "ABCDEFGH"]
    assert split_text("\n\n".join(items)) == ["\n\n".join(items[:4]), "\n\n".join(items[4:])]


@pytest.mark.parametrize(
    "page_end",
    [
        "By: Ann Smith\nTitle: Director\n\n[SIGNATURE PAGE TO THE MASTER SERVICES AGREEMENT]",
        "Maintenance service\t100 per month\nConsulting service\t200 per month",
    ],
)
def test_exhibit_after_a_page_without_a_full_stop_starts_a_passage(split_text, page_end):
    exhibit = "EXHIBIT A\n\nThe fees are fixed."
    assert split_text(f"{page_end}\n\f{exhibit}") == [page_end, exhibit]

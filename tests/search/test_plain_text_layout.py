"""A phrase continues around the margins of plain text, and down its columns."""

import pytest
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("plain_text_layout")

SENTENCE_START = "The supplier may terminate upon a change of"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)


def write_contract(client, text):
    client.send_request(
        "POST", "/v1/documents", encode_json_lines([{"id": "lease", "text": text}])
    ).expect_json()


def count_contracts(client, phrase):
    return client.count_passages(contains=[phrase], distinct="document")


def format_pages(header, footer, end=SENTENCE_START, start="control of the buyer.", page_count=5):
    bodies = [f"The parties agree on {subject}." for subject in ("rent", "fees", "tax")][: page_count - 2]
    bodies += [f"It ends in May.\n{end}", f"{start}\nNotice is due."]
    return "".join(f"{header}{body}\n\n{footer}\n\f".format(page) for page, body in enumerate(bodies, 8))


@pytest.mark.parametrize("page_count", [2, 5])
@pytest.mark.parametrize(
    ("header", "footer"),
    [
        ("", "{0}"),
        ("", "     Confidential"),
        ("ACME LEASE\nExecution Version\n\n", "{0}"),
        ("Lease, sheet {0}\n\n", ""),
        ("", "Page {0} of 12 - Confidential"),
        ("", "www.acme.example\nPage {0} of 12\nCopyright 2020 Acme. All rights reserved."),
    ],
)
def test_count_finds_a_phrase_around_a_running_margin(cluster, header, footer, page_count):
    write_contract(cluster.client, format_pages(header, footer, page_count=page_count))
    assert count_contracts(cluster.client, "change of control") == 1


LEGEND = "This document is the property of Acme Corporation, and may not be copied without its consent. " * 2


@pytest.mark.parametrize(
    ("header", "footer"),
    [
        ("Exhibit 10.1\n\n", "{0}"),
        ("EXHIBIT A\n\n", "A-{0}"),
        ("Schedule 2 - Terms - Page {0}\n\n", ""),
        ("", "{0}."),
        ("CONFIDENTIAL\n\n", "CONFIDENTIAL\n{0}"),
        ("", LEGEND + "\n{0}"),
        (LEGEND + "\n\n", "{0}"),
        ("Acme Corporation" + " " * 150 + "Execution Version\n\n", "Confidential" + " " * 150 + "Page {0}"),
        ("ACME CORPORATION\n100 Main Street\nSpringfield\nTel. 555 0100\nwww.acme.example\n\n", "{0}"),
        ("", "Exhibit A-{0}"),
        ("", "Exhibit 10.{0}"),
        ("", "Schedule A - Page {0}\nAll rights reserved."),
    ],
    ids=range(12),
)
def test_margin_of_any_documented_form_keeps_its_sentence_whole(cluster, header, footer):
    end = "The supplier shall keep complete records of each delivery.\n" * 4 + SENTENCE_START
    write_contract(cluster.client, format_pages(header, footer, end, "Control Event affecting the buyer."))
    assert count_contracts(cluster.client, "change of control event") == 1


@pytest.mark.parametrize(
    ("footer", "start"),
    [("Exhibit 10.1\n\n{0}", "until"), ("Exhibit 10.1\n\n{0}", "Until"), (LEGEND + "\n{0}", "until")],
    ids=range(3),
)
def test_margin_after_a_short_paragraph_keeps_its_sentence_whole(cluster, footer, start):
    end = "The supplier shall keep complete records of each delivery.\n" * 4
    end += "\n(i) the records are the Confidential Information of both Parties"
    write_contract(cluster.client, format_pages("", footer, end, f"{start} the deadline has passed."))
    assert count_contracts(cluster.client, "both parties until the deadline") == 1


def test_count_finds_a_phrase_around_a_page_number_in_arabic_indic_digits(cluster):
    write_contract(
        cluster.client, format_pages("", "{0}").translate({48 + digit: 0x660 + digit for digit in range(10)})
    )
    assert count_contracts(cluster.client, "change of control") == 1


@pytest.mark.parametrize(
    "last_line", ["{0}. The Supplier", "Section {0} The supplier pays", "Section {0} Void."]
)
def test_phrase_skips_no_clause_at_the_bottom_of_each_page(cluster, last_line):
    write_contract(cluster.client, format_pages("", last_line))
    assert count_contracts(cluster.client, "change of control") == 0


def test_phrase_skips_no_heading_whose_number_counts_the_pages(cluster):
    write_contract(cluster.client, format_pages("Schedule {0}\n\n", ""))
    assert count_contracts(cluster.client, "change of control") == 0


@pytest.mark.parametrize(
    ("end", "start"),
    [("SHALL\n\nNOT", "BE LIABLE."), ("SHALL", "NOT\n\nBE LIABLE."), ("SHALL\n\n30", "BE LIABLE.")],
)
def test_phrase_skips_no_word_beside_a_running_margin(cluster, end, start):
    write_contract(cluster.client, format_pages("ACME LEASE\n\n", "{0}", end, start))
    assert count_contracts(cluster.client, "shall be liable") == 0
    assert count_contracts(cluster.client, f"{end} {start}") == 1
    assert count_contracts(cluster.client, "acme lease") == 1


def test_phrase_skips_no_line_that_a_soft_hyphen_joins_to_a_margin(cluster):
    write_contract(cluster.client, format_pages("", "{0}", "SHALL\nNOT\u00ad", "BE LIABLE."))
    assert count_contracts(cluster.client, "shall be liable") == 0


def test_count_finds_a_phrase_around_a_footer_that_touches_the_body(cluster):
    write_contract(cluster.client, format_pages("", "Confidential").replace("\n\n", "\n"))
    assert count_contracts(cluster.client, "change of control") == 1


def test_phrase_skips_no_line_that_a_margin_joins_with_a_soft_hyphen(cluster):
    write_contract(cluster.client, format_pages("", "Confidential\u00ad", "SHALL", "NOT\nBE LIABLE."))
    assert count_contracts(cluster.client, "shall be liable") == 0


def test_count_finds_a_phrase_around_a_roman_page_number(cluster):
    text = format_pages("", "<{0}>")
    for page, numeral in enumerate(["viii", "ix", "x", "xi", "xii"], 8):
        text = text.replace(f"<{page}>", numeral)
    write_contract(cluster.client, text)
    assert count_contracts(cluster.client, "change of control") == 1


@pytest.mark.parametrize(
    ("numbers", "sentence_count", "start", "expected_count"),
    [
        ([4, 5, 6], 40, "control", 1),
        ([30, 60, 90], 40, "control", 0),
        ([4, 5], 40, "control", 0),
        ([4, 5, 6], 1, "control", 0),
        ([4, 5, 6], 40, "Control", 0),
    ],
)
def test_phrase_skips_only_numbers_that_count_pages_without_form_feeds(
    cluster, numbers, sentence_count, start, expected_count
):
    body = "The rent is due in May.\n\n" * sentence_count + "It ends in June.\n\n" * sentence_count
    text = "".join(f"{body}{number}\n\n" for number in numbers[:-1])
    text += f"{body}1.1 {SENTENCE_START}\n\n{numbers[-1]}\n\n{start} of the buyer."
    write_contract(cluster.client, text)
    assert count_contracts(cluster.client, "change of control") == expected_count


@pytest.mark.parametrize("row_separator", ["\n", "\n\n"])
def test_phrase_does_not_continue_in_the_cell_below(cluster, row_separator):
    rows = [
        f"{f'The {name} shall keep records of':40}Its fees are payable within\n{'all goods that it has received.':40}ten days."
        for name in ("buyer", "agent")
    ]
    write_contract(cluster.client, row_separator.join(rows))
    assert count_contracts(cluster.client, "records of all goods") == 1
    assert count_contracts(cluster.client, "received the agent") == 0


def write_columns(client, left_lines, right_lines):
    lines = [f"{left:40}{right}" for left, right in zip(left_lines, right_lines, strict=True)]
    write_contract(client, "\n".join(lines))


LABEL_LINES = ["Conditions precedent to", "the drawing of the loan"]
CELL_LINES = [
    "The borrower shall deliver its",
    "accounts for the last year and",
    "a copy of the board's decision",
    "to the agent within sixty days",
    "after the date on which it has",
    "signed this agreement",
]


@pytest.mark.parametrize(
    ("skipped_line_count", "right_lines"),
    [
        pytest.param(1, [*CELL_LINES[:2], "", *CELL_LINES[:2]], id="blank_line"),
        pytest.param(2, CELL_LINES, id="merged_neighbor"),
    ],
)
def test_phrase_ends_with_a_cell_without_punctuation(cluster, skipped_line_count, right_lines):
    write_columns(cluster.client, LABEL_LINES + [""] * skipped_line_count + LABEL_LINES, right_lines)
    assert count_contracts(cluster.client, "precedent to the drawing") == 1
    assert count_contracts(cluster.client, "loan conditions") == 0


def test_phrase_continues_after_a_full_stop_beside_an_unfinished_sentence(cluster):
    left_lines = ["All fees under this agreement", "shall be paid promptly in U.S.", "Dollars by wire."]
    write_columns(cluster.client, left_lines, CELL_LINES[:3])
    assert count_contracts(cluster.client, "in U.S. Dollars") == 1


@pytest.mark.parametrize("punctuation", ".;:")
def test_phrase_continues_after_punctuation_before_a_lowercase_letter(cluster, punctuation):
    right_lines = [CELL_LINES[0], f"accounts to Acme Holdings Inc{punctuation}", "and to its agent."]
    write_columns(cluster.client, [*LABEL_LINES, "Section 4"], right_lines)
    assert count_contracts(cluster.client, "Holdings Inc and to its agent") == 1


@pytest.mark.parametrize("closing_marks", ['"', "\u201d", ")", '")'])
def test_phrase_ends_with_a_sentence_before_closing_marks(cluster, closing_marks):
    right_lines = [CELL_LINES[0], f"accounts for the last quarter.{closing_marks}", "Rent is payable."]
    write_columns(cluster.client, [*LABEL_LINES, "Payment"], right_lines)
    assert count_contracts(cluster.client, "deliver its accounts") == 1
    assert count_contracts(cluster.client, "quarter rent") == 0


def test_count_finds_a_word_that_a_soft_hyphen_divides_at_a_footer(cluster):
    write_contract(cluster.client, format_pages("", "Confidential", f"{SENTENCE_START} con\u00ad", "trol."))
    assert count_contracts(cluster.client, "change of control") == 1


@pytest.mark.parametrize(
    ("margin", "expected_count"),
    [
        ("\n\n     Confidential\n\f", 1),
        ("\n\n          7\n\f          ACME LEASE\n\n", 1),
        ("\n\nPage 3 of 12 - Confidential\n\f", 1),
        ("\n     NOT\n\f", 0),
        ("\n\nNOT\n\f", 0),
        ("\n\n     (a) Fees\n\f", 0),
        ("\n\n     Confidential\n\n", 0),
    ],
)
def test_phrase_skips_a_margin_of_one_page_only_if_it_stands_apart(cluster, margin, expected_count):
    write_contract(cluster.client, f"{SENTENCE_START}{margin}control of the buyer.")
    assert count_contracts(cluster.client, "change of control") == expected_count


def test_phrase_resumes_at_a_later_line_of_a_margin(cluster):
    write_contract(cluster.client, format_pages("Acme Lease\nContinued terms\n\n", "{0}"))
    assert count_contracts(cluster.client, "change of continued terms") == 1
    assert count_contracts(cluster.client, "change of terms") == 0


def test_phrase_skips_a_margin_between_two_passages(cluster, tmp_path):
    pages = [
        f"ACME LEASE\n\n{number}. The tenant insures the {name} against fire.\n\nConfidential\n"
        for number, name in enumerate(["shop", "yard", "barn", "shed"], 1)
    ]
    (path := tmp_path / "clauses.txt").write_text("\f".join(pages))
    cluster.run_command("load", "--documents", path)
    (tmp_path / "export.jsonl").write_text(cluster.run_command("list", "--filter", f"document={path}").stdout)
    cluster.run_command("load", tmp_path / "export.jsonl")
    assert cluster.client.count_passages({"document": str(path)}) == len(pages)
    for phrase in ("yard against fire 3 the tenant", "yard against fire confidential acme lease 3"):
        assert cluster.client.count_passages({"document": str(path)}, contains=[phrase]) == 1, phrase


def test_margins_of_a_text_file_survive_an_export(cluster, tmp_path):
    (tmp_path / "paged.txt").write_text(
        format_pages("ACME LEASE\n\n", "{0}", "The fee is waived upon", "timely notice.")
    )
    cluster.run_command("load", "--documents", tmp_path / "paged.txt")
    assert count_contracts(cluster.client, "upon timely notice") == 1
    (tmp_path / "export.jsonl").write_text(cluster.run_command("list").stdout)
    cluster.run_command("load", tmp_path / "export.jsonl")
    assert count_contracts(cluster.client, "upon timely notice") == 1


@pytest.mark.parametrize("hyphen", ["-", "\u00ad"])
def test_phrase_follows_a_column_line_by_line(cluster, hyphen):
    left_lines = [
        "The supplier may terminate the",
        f"agreement upon a change of con{hyphen}",
        "trol of the buyer, which shall",
        "not, under any circumstances,",
        "be liable for the lost profit.",
    ]
    write_columns(cluster.client, left_lines, CELL_LINES[:5])
    for phrase, expected_count in {
        "terminate the agreement upon a change of control of the buyer": 1,
        "deliver its accounts for the last year and a copy": 1,
        "terminate the the borrower": 1,
        "shall be liable": 0,
        "which shall to the agent": 0,
    }.items():
        assert count_contracts(cluster.client, phrase) == expected_count, phrase
        assert cluster.client.count_passages({"document": "lease"}, excludes=[phrase]) == 1 - expected_count


def test_rows_that_are_aligned_with_spaces_stay_whole(cluster):
    rows = [f"{f'Item {index} of the list':30}It is new. It is due in May, or in June" for index in range(80)]
    write_contract(cluster.client, "\n".join(rows))
    passages = cluster.client.send_request("GET", "/v1/document?id=lease").expect_json()["passages"]
    assert len(passages) > 1
    assert [line for passage in passages for line in passage["text"].splitlines()] == rows

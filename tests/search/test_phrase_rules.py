"""A phrase count finds a contract's wording, whatever its script and the layout of its pages."""

import pytest
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("phrase_rules")

SENTENCE_START = "The supplier may terminate upon a change of"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def write_contract(client, text):
    client.send_request(
        "POST", "/v1/documents", encode_json_lines([{"id": "lease", "text": text}])
    ).expect_json()


def count_contracts(client, phrase):
    return client.count_passages(contains=[phrase], distinct="document")


@pytest.mark.parametrize(
    ("text", "phrase", "expected_count"),
    [
        ("la loi n° 78-17 du 6 janvier", "loi n 78-17", 1),
        ("Yes ☒ No", "yes no", 1),
        ("Lease № 123 ends today.", "lease 123", 1),
        ("Lease № 123 ends today.", "Lease No. 123", 1),
        ("Lease No. 123 ends today.", "lease № 123", 1),
        ("Lease № 7 for 50 ㎡ of offices.", "Lease No 7 for 50 ㎡", 1),
        ("Store at 25°C or less.", "at 25℃ or less", 1),
        ("Store at 25°C or less.", "at 25℉", 0),
        ("令和5年", "㍻5年", 0),
        (f"{SENTENCE_START}\n\n第3页 共12页 - Title\n\fcontrol of it.", "change of control", 1),
        ("The rent is ₨500 a day.", "rent is 500", 1),
        ("Lease No. 123 ends today.", "lease 123", 0),
        ("承租\N{KANGXI RADICAL MAN}同意", "承租同意", 0),
        (f"{SENTENCE_START}\n\nPage 1\fcontrol of the buyer.", "change of control", 1),
        (f"{SENTENCE_START}\f\u2013 2 \u2013\n\ncontrol of the buyer.", "change of control", 1),
        (f"{SENTENCE_START}\n\nPage 3 of 12 - Confidential\n\fcontrol of it.", "change of control", 1),
        ("The fees are listed in\n\nSchedule 2 - Page 3\n\fand are due in May.", "listed in and", 0),
        ("The fees are listed on\nPage 3\fand are due in May.", "listed on and", 0),
        ("THE SUPPLIER SHALL\nNOT\N{MEDIUM MATHEMATICAL SPACE}\nBE LIABLE.", "shall be liable", 0),
        ("THE SUPPLIER SHALL\nNOT ^`|~\nBE LIABLE.", "shall be liable", 0),
        (f"{SENTENCE_START} con\u00ad\n\nPage 3\n\ntrol.", "change of control", 1),
        (
            "The   supplier   herein   shall   not\nbe    liable   for   any   loss   now",
            "shall be liable",
            0,
        ),
        ("The supplier of the goods shall   not\nbe liable for any loss.", "shall be liable", 0),
        (
            "It ends on a change of con-   The fees are payable within\ntrol of the supplier.         ten days.",
            "of control of",
            1,
        ),
        ("ส่ง", "สูง", 0),
        ("ราคาสูงมาก", "สูง", 1),
        ("パンを買う", "ハン", 0),
        ("パンを買う", "パン", 1),
        (f"{SENTENCE_START} con-\ntrol.", "change of control", 1),
        ("A third-\nparty change-of-con-\n" + " " * 80 + "trol.", "third party change of control", 1),
        ("It shall in-\ndemnify with-\nout delay.", "indemnify without delay", 1),
        (f"{SENTENCE_START}\n\n          Page 1 of 2\n\fcontrol of the buyer.", "change of control", 1),
        (f"{SENTENCE_START} con-\n\n- 7 -\n\ftrol of the buyer.", "change of control", 1),
        ("All fees shall be paid in U.S.\n\nPage 7\n\fDollars by wire transfer.", "U.S. Dollars", 1),
        (
            "THE SUPPLIER AND ITS AFFILIATES SHALL\n\n7\n\fNOT, IN ANY CASE,\n\nBE LIABLE.",
            "shall be liable",
            0,
        ),
        ("THE SUPPLIER AND ITS AFFILIATES SHALL\n\nPage 7\n\fNOT\n\nBE LIABLE.", "shall be liable", 0),
        ("THE SUPPLIER AND ITS AFFILIATES SHALL\n\nNOT\n\nPage 7\n\fBE LIABLE.", "shall be liable", 0),
        ("The buyer shall pay the price within\n\n30\n\ndays.", "within days", 0),
    ],
)
def test_count_follows_the_phrase_rules(cluster, text, phrase, expected_count):
    write_contract(cluster.client, text)
    assert count_contracts(cluster.client, phrase) == expected_count
    assert cluster.client.count_passages(excludes=[phrase]) == 1 - expected_count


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


def test_replies_have_the_exact_text_of_a_document_with_margins(cluster):
    client = cluster.client
    text = format_pages("Société Générale\n\n", "{0}")
    write_contract(client, text)
    passages = client.send_request("GET", "/v1/document?id=lease").expect_json()["passages"]
    texts = [passage["text"] for passage in passages]
    assert all(passage_text in text.replace("\f", "\n") for passage_text in texts)
    assert [passage["text"] for passage in client.list_passages()] == texts
    assert client.get_passage("lease#0")["text"] == texts[0]
    client.put_passage("copy", texts[0])
    hits = client.search(texts[0], k=2, rerank=True)["hits"]
    collapsed_hits = client.search(texts[0], k=1, collapse=True)["hits"]
    client.delete_passage("copy")
    assert [hit["text"] for hit in hits] == [texts[0]] * 2
    assert hits[0]["distance"] == hits[1]["distance"] and hits[0]["rerank_score"] == hits[1]["rerank_score"]
    assert collapsed_hits[0]["copy_count"] == 2


def test_margins_survive_an_update_and_a_backup(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster(shards=2)
    write_contract(source.client, format_pages("Société Générale\n\n", "{0}"))
    source.run_command("update", "--filter", "document=lease", "--set", "client=acme")
    source.run_command("backup", tmp_path)
    expected_contents = [(each["text"], each["metadata"]) for each in source.client.list_passages()]
    for arguments in (["restore", tmp_path], ["load", *tmp_path.glob("passages-*"), "--ignore-field", "x"]):
        target.run_command(*arguments)
        assert count_contracts(target.client, "change of control") == 1
        assert [
            (each["text"], each["metadata"]) for each in target.client.list_passages()
        ] == expected_contents


@pytest.mark.parametrize("offsets", [[2], [4, 2], [2, 5], [-1, 2], ["2", 4]])
def test_invalid_margin_offsets_are_refused(cluster, offsets):
    line = {"id": "invalid", "text": "a\nb\nc", "layout": {"margin_offsets": offsets}}
    (error,) = cluster.client.send_bulk([line]).expect_json()["errors"]
    assert "ascending byte offsets from 1 to 4" in error["message"]


@pytest.mark.parametrize("field", ["contains", "excludes"])
@pytest.mark.parametrize(
    "phrase",
    ["indemnif!", "assign*", "*ment", "wom?n", "fee~2", "résilié!", "fee OR rent", "fee AND NOT rent"]
    + [f"indemnify {connector} negligence" for connector in ("/5", "/s", "/P", "w/25", "NEAR/3", "+s")],
)
def test_operator_in_a_phrase_is_refused(cluster, field, phrase):
    for path, body in (("/v1/search", {"query": "rent"}), ("/v1/count", {}), ("/v1/list", {})):
        assert "operator" in cluster.client.send_request("POST", path, body | {field: [phrase]}).expect_error(
            400
        )


@pytest.mark.parametrize(
    "phrase",
    ["EXPRESS OR IMPLIED", "and/or 1/5", "By: /s/ Ann", "a fee of [***] days", "why? +1 555", "c/o w/o"],
)
def test_contract_wording_that_resembles_an_operator_matches(cluster, phrase):
    write_contract(cluster.client, f"It says {phrase} here.")
    assert count_contracts(cluster.client, phrase) == 1


def test_phrase_of_one_symbol_is_refused(cluster):
    assert "one word" in cluster.client.send_request("POST", "/v1/count", {"contains": ["°"]}).expect_error(
        400
    )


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
        pytest.param(
            0,
            CELL_LINES[:2] * 2,
            id="adjacent_rows",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="nothing in the text marks the end of the row"
            ),
        ),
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the abbreviation looks like the end of a cell")
def test_phrase_continues_after_an_abbreviation_before_a_capital(cluster):
    right_lines = [CELL_LINES[0], "accounts to Acme Holdings (U.K.)", "Limited and its agent."]
    write_columns(cluster.client, [*LABEL_LINES, "Section 4"], right_lines)
    assert count_contracts(cluster.client, "Holdings (U.K.) Limited") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hyphen joins the word to the footer")
def test_count_finds_a_word_that_a_soft_hyphen_divides_in_a_put_passage(cluster):
    write_contract(cluster.client, "The rent is due.")
    cluster.client.put_passage(
        "lease#0", f"{SENTENCE_START} con\u00ad\n\nPage 3\n\ntrol.", {"document": "lease"}
    )
    assert count_contracts(cluster.client, "change of control") == 1


def test_count_finds_a_word_that_a_soft_hyphen_divides_at_a_footer(cluster):
    write_contract(cluster.client, format_pages("", "Confidential", f"{SENTENCE_START} con\u00ad", "trol."))
    assert count_contracts(cluster.client, "change of control") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the margin has the form of a clause")
@pytest.mark.parametrize(
    ("footer", "end"),
    [
        ("{0}. Master Agreement", "It binds both Parties"),
        (LEGEND + "\n{0}", "\n(i) the records are the Confidential Information of both Parties"),
    ],
    ids=["numbered_title", "legend_after_short_paragraph"],
)
def test_margin_like_a_clause_keeps_its_sentence_whole(cluster, footer, end):
    end = "The supplier shall keep complete records of each delivery.\n" * 4 + end
    write_contract(cluster.client, format_pages("", footer, end, "Until the deadline has passed."))
    assert count_contracts(cluster.client, "both parties until the deadline") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a phrase is matched within one passage")
def test_count_finds_a_phrase_across_two_passages(cluster):
    words = [f"term{index}x" for index in range(500)]
    write_contract(cluster.client, " ".join(words))
    passages = cluster.client.send_request("GET", "/v1/document?id=lease").expect_json()["passages"]
    cut_index = len(passages[0]["text"].split())
    assert count_contracts(cluster.client, " ".join(words[cut_index - 1 : cut_index + 1])) == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a footer on one page only cannot be told from contract text"
)
def test_count_finds_a_phrase_around_a_footer_without_a_page_number(cluster):
    write_contract(cluster.client, f"{SENTENCE_START}\n\n     Confidential\n\fcontrol of the buyer.")
    assert count_contracts(cluster.client, "change of control") == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a margin on one page only cannot be told from contract text"
)
@pytest.mark.parametrize(
    "margin",
    [
        "7\n\f",
        "7\n\fACME LEASE\n\n",
        "Confidential\nPage 3 of 12\n\f",
        "www.acme.example\nPage 3 of 12\n\f",
        "Page 3 of 12\neBay Confidential\n\f",
        "Page 3 of 12\nCopyright 2020 Acme. All rights reserved.\n\f",
        "Page 3 of 12\nAcme Holdings, Inc.\n\f",
    ],
)
def test_count_finds_a_phrase_around_a_numbered_margin(cluster, margin):
    write_contract(cluster.client, f"{SENTENCE_START}\n\n{margin}control of the buyer.")
    assert count_contracts(cluster.client, "change of control") == 1

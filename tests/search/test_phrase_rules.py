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


def test_phrase_of_one_symbol_is_refused(cluster):
    assert "one word" in cluster.client.send_request("POST", "/v1/count", {"contains": ["°"]}).expect_error(
        400
    )


@pytest.mark.xfail(strict=True, reason="a phrase is matched within one passage")
def test_count_finds_a_phrase_across_two_passages(cluster):
    words = [f"term{index}x" for index in range(500)]
    write_contract(cluster.client, " ".join(words))
    passages = cluster.client.send_request("GET", "/v1/document?id=lease").expect_json()["passages"]
    cut_index = len(passages[0]["text"].split())
    assert count_contracts(cluster.client, " ".join(words[cut_index - 1 : cut_index + 1])) == 1


@pytest.mark.xfail(strict=True, reason="a footer on one page only cannot be told from contract text")
def test_count_finds_a_phrase_around_a_footer_without_a_page_number(cluster):
    write_contract(cluster.client, f"{SENTENCE_START}\n\n     Confidential\n\fcontrol of the buyer.")
    assert count_contracts(cluster.client, "change of control") == 1


@pytest.mark.xfail(strict=True, reason="a margin on one page only cannot be told from contract text")
@pytest.mark.parametrize(
    "margin",
    [
        "7\n\f",
        "7\n\fACME LEASE\n\n",
        "Confidential\nPage 3 of 12\n\f",
        "Page 3 of 12 - Confidential\n\f",
        "www.acme.example\nPage 3 of 12\n\f",
        "Page 3 of 12\neBay Confidential\n\f",
        "Page 3 of 12\nCopyright 2020 Acme. All rights reserved.\n\f",
        "Page 3 of 12\nAcme Holdings, Inc.\n\f",
    ],
)
def test_count_finds_a_phrase_around_a_numbered_margin(cluster, margin):
    write_contract(cluster.client, f"{SENTENCE_START}\n\n{margin}control of the buyer.")
    assert count_contracts(cluster.client, "change of control") == 1

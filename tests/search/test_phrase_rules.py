"""A phrase count finds a contract's wording, whatever its script and its punctuation."""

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
        ("The rent is ₨500 a day.", "rent is Rs. 500", 1),
        ("The cap is €1,000,000, payable within 10 days.", "$1,000", 0),
        ("The cap is €1,000,000, payable within 10 days.", "€1,000", 0),
        ("The cap is €1,000,000, payable within 10 days.", "10%", 0),
        ("The cap is €1,000,000, payable within 10 days.", "is € 1,000,000 payable", 1),
        ("Interest is 2.5 % a year.", "2.5%", 1),
        ("Interest is 2.5 % a year.", "5%", 0),
        ("See Section 10.2(b).", "section 10.2", 1),
        ("the loan\u2063\nConditions precedent", "loan conditions", 0),
        ("Lease No. 123 ends today.", "lease 123", 0),
        ("承租\N{KANGXI RADICAL MAN}同意", "承租同意", 0),
        ("ส่ง", "สูง", 0),
        ("ราคาสูงมาก", "สูง", 1),
        ("パンを買う", "ハン", 0),
        ("パンを買う", "パン", 1),
        (f"{SENTENCE_START} con-\ntrol.", "change of control", 1),
        ("A third-\nparty change-of-con-\n" + " " * 80 + "trol.", "third party change of control", 1),
        ("It shall in-\ndemnify with-\nout delay.", "indemnify without delay", 1),
        (f"{SENTENCE_START}\n\nPage 3\n\ncontrol.", "change of control", 1),
        (f"{SENTENCE_START} con-\n\n     - 3 -\n\ftrol.", "change of control", 1),
        ("The buyer shall pay the price within\n\n30\n\ndays.", "within days", 0),
    ],
)
def test_count_follows_the_phrase_rules(cluster, text, phrase, expected_count):
    write_contract(cluster.client, text)
    assert count_contracts(cluster.client, phrase) == expected_count
    assert cluster.client.count_passages(excludes=[phrase]) == 1 - expected_count


def load_passage_with_margin(client, before, after, margin="Société Générale\nPage 3\n\n"):
    """Store the text as release 0.2.0 did, and return it."""
    write_contract(client, "The rent is due.")
    text, begin = before + margin + after, len(before.encode())
    layout = {"margin_offsets": [begin, begin + len(margin.encode())]}
    client.load_passages(
        [{"id": "lease#0", "text": text, "metadata": {"document": "lease"}, "layout": layout}]
    )
    return text


@pytest.mark.parametrize(
    ("before", "after"), [("\n\n", "control."), (" con-\n\n", "trol."), (" con\u00ad\n\n", "trol.")]
)
def test_phrase_skips_a_stored_margin_also_within_a_word(cluster, before, after):
    load_passage_with_margin(cluster.client, SENTENCE_START + before, after)
    assert count_contracts(cluster.client, "change of control") == 1
    assert count_contracts(cluster.client, "generale page 3") == 1


@pytest.mark.parametrize(
    ("before", "after"), [("SHALL\nNOT\u00ad\n", "BE LIABLE."), ("SHALL\n", "NOT BE LIABLE.")]
)
def test_phrase_skips_no_word_beside_a_stored_margin(cluster, before, after):
    load_passage_with_margin(cluster.client, before, after)
    assert count_contracts(cluster.client, "shall be liable") == 0


def test_replies_have_the_exact_text_of_a_passage_with_a_margin(cluster):
    client = cluster.client
    text = load_passage_with_margin(client, SENTENCE_START + "\n\n", "control.")
    passages = client.send_request("GET", "/v1/document?id=lease").expect_json()["passages"]
    assert [
        passage["text"] for passage in [*passages, *client.list_passages(), client.get_passage("lease#0")]
    ] == [text] * 3
    client.put_passage("copy", text)
    hits = client.search(text, k=2, rerank=True)["hits"]
    collapsed_hits = client.search(text, k=1, collapse=True)["hits"]
    client.delete_passage("copy")
    assert [hit["text"] for hit in hits] == [text] * 2
    assert hits[0]["distance"] == hits[1]["distance"] and hits[0]["rerank_score"] == hits[1]["rerank_score"]
    assert collapsed_hits[0]["copy_count"] == 2


def test_margins_survive_an_update_and_a_backup(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster(shards=2)
    load_passage_with_margin(source.client, SENTENCE_START + "\n\n", "control.")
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 611: nothing tells the footer from the contract's words"
)
def test_count_finds_a_phrase_around_a_unique_footer_without_indentation(cluster):
    write_contract(cluster.client, f"{SENTENCE_START}\n\nConfidential\n\fcontrol of the buyer.")
    assert count_contracts(cluster.client, "change of control") == 1

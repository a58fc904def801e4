"""Every reply shows a passage's page and clause, and every way to copy a passage keeps them."""

import json

import pytest
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("page_and_clause")

PASSAGE = {"text": "Rent is due on the first day.", "page": 12, "clause": "§ 8.1"}


def write_document(client, document_id, passages):
    body = encode_json_lines([{"id": document_id, "passages": passages}])
    return client.send_request("POST", "/v1/documents", body).parse_json()


def select_fields(passage):
    return {field: passage.get(field) for field in PASSAGE}


def test_replies_have_the_page_and_clause_and_the_vector_ignores_them(cluster, read_document):
    client = cluster.client
    write_document(client, "lease", [PASSAGE, {"text": PASSAGE["text"]}])
    hits = client.search("rent is due", filter={"document": "lease"})["hits"]
    replies = [
        hits[0],
        client.get_passage("lease#0"),
        client.list_passages({"document": "lease"})[0],
        read_document("lease").passages[0],
    ]
    assert list(map(select_fields, replies)) == [PASSAGE] * 4
    assert hits[0]["metadata"] == {"document": "lease"}
    assert hits[0]["distance"] == hits[1]["distance"] and "page" not in hits[1] and "clause" not in hits[1]
    assert (
        "clause § 8.1, page 12"
        in cluster.run_command("search", "rent is due", "--filter", "document=lease").stdout
    )


def test_update_reload_put_and_backup_keep_the_layout(start_cluster, tmp_path):
    options = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1, "etcd_members": 1}
    source, target = start_cluster(**options), start_cluster(**options)
    write_document(source.client, "lease", [PASSAGE])
    # As release 0.2.0 stored and exported it.
    text = "It ends on a change of\n\nAcme Supply Agreement\n\ncontrol."
    legacy = {
        "id": "old",
        "text": text,
        "layout": {"margin_offsets": [text.index("Acme"), text.index("control")]},
    }
    source.client.load_passages([legacy])

    def check_layout(cluster):
        assert select_fields(cluster.client.get_passage("lease#0")) == PASSAGE
        assert cluster.client.count_passages(contains=["change of control"]) == 1
        assert "page" not in cluster.client.get_passage("lease#0")["metadata"]

    source.run_command("update", "--filter", "document=lease", "--set", "client=acme")
    check_layout(source)
    (tmp_path / "list.jsonl").write_text(source.run_command("list").stdout)
    source.run_command("load", tmp_path / "list.jsonl")
    check_layout(source)
    source.client.send_request(
        "PUT", "/v1/passages/lease%230", json.dumps(source.client.get_passage("lease#0")).encode()
    ).expect_json()
    check_layout(source)
    source.run_command("backup", tmp_path / "backup")
    target.run_command("restore", tmp_path / "backup")
    check_layout(target)


def test_page_beside_the_text_of_a_plain_line_stays_metadata(cluster):
    cluster.client.load_passages([{"id": "plain", **PASSAGE}])
    passage = cluster.client.get_passage("plain")
    assert passage["metadata"] == {"page": 12, "clause": "§ 8.1"} and "page" not in passage


@pytest.mark.parametrize(
    ("passages", "expected_message"),
    [
        ([], "passages must be a list"),
        ([PASSAGE, {"text": " "}], "passages[1]: expected a text that is not blank"),
        ([PASSAGE | {"page": 0}], "page is 0, expected an integer from 1 to 99999"),
        ([PASSAGE | {"clause": "1" * 129}], "at most 128 bytes"),
        ([PASSAGE | {"client": "acme"}], 'unknown field "client"'),
        ([{"text": "a" * 65537}], "64 KiB"),
    ],
)
def test_invalid_passages_are_refused(cluster, passages, expected_message):
    reply = write_document(cluster.client, "invalid", passages)
    assert reply["acknowledged"] == 0 and expected_message in reply["errors"][0]["message"]

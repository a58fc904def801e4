"""Under one idempotency key, the JSON values of the lines decide whether a request repeats another."""

import json
import uuid

import pytest

pytestmark = pytest.mark.xdist_group("request_content")

COMPACT = {"separators": ",:", "ensure_ascii": False, "sort_keys": True}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


def send_lines(cluster, path, key, lines, line_prefix="", **options):
    body = "".join(f"{line_prefix}{json.dumps(line, **options)}\n" for line in lines)
    return cluster.client.send_request("POST", path, body.encode(), {"Idempotency-Key": key}).expect_json()


def test_serialization_of_an_invalid_bulk_line_is_no_content(cluster):
    key = uuid.uuid4().hex
    lines = [{"id": key, "text": "First."}, {"id": "invalid", "text": ""}]
    reply = send_lines(cluster, "/v1/bulk", key, lines)
    cluster.client.delete_passage(key)
    assert send_lines(cluster, "/v1/bulk", key, lines, **COMPACT) == reply
    assert cluster.client.get_passage(key) is None


@pytest.mark.parametrize("field", ["space", "score", "shard"])
def test_stored_field_with_the_name_of_a_reply_field_is_content(cluster, field):
    key = uuid.uuid4().hex
    for value in ("public", "merger", "public"):
        line = {"id": key, "text": "Policy.", "metadata": {}, "version": 1, field: value}
        assert send_lines(cluster, "/v1/bulk", key, [line])["acknowledged"] == 1
    assert cluster.client.get_passage(key)["metadata"] == {"version": 1, field: "merger"}


def test_blank_lines_between_documents_are_no_content(cluster):
    key = uuid.uuid4().hex
    # Two groups, the second with a line that is refused under the lock.
    lines = [{"id": f"{key}-{index}", "text": "First.", "metadata": {"run": key}} for index in range(502)]
    lines[500]["metadata"]["document"] = "other"
    for line_prefix, line_number, stored_count in [("", 501, 501), ("\n", 1002, 499)]:
        reply = send_lines(cluster, "/v1/documents", key, lines, line_prefix)
        assert (reply["acknowledged"], [error["line"] for error in reply["errors"]]) == (501, [line_number])
        assert cluster.client.count_passages({"run": key}) == stored_count
        for index in (1, 501):
            cluster.client.delete_passage(f"{key}-{index}#0")


def test_escapes_do_not_decide_the_groups_of_documents(cluster):
    key = uuid.uuid4().hex
    # Invalid lines count for a group's 8 MiB too. This one has 9 MB with escapes, and 3 MB without.
    lines = [{"text": "\u00e9" * 1_500_000}, {"id": key, "text": "First."}]
    reply = send_lines(cluster, "/v1/documents", key, lines)
    assert reply["acknowledged"] == 1
    cluster.client.delete_passage(f"{key}#0")
    assert send_lines(cluster, "/v1/documents", key, lines, **COMPACT) == reply
    assert cluster.client.get_passage(f"{key}#0") is None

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

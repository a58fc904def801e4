"""PUT, GET, DELETE and bulk writes, with their limits and bad input."""

import json
import socket
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client, encode_json_lines, make_passage_path
from support.oracle import Oracle, compute_shard

pytestmark = pytest.mark.xdist_group("passages_api")

MAXIMUM_ID_BYTES = 512
MAXIMUM_TEXT_BYTES = 64 * 1024
MAXIMUM_BODY_BYTES = 64 * 1024 * 1024


def compute_own_distance(embedder, text):
    return Oracle(embedder, [{"id": "a", "text": text}]).search(text)[0][1]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(enable_fault_injection=False)


@pytest.fixture
def client(cluster):
    return cluster.client


@pytest.fixture
def passage_id():
    return uuid.uuid4().hex


@pytest.mark.smoke
def test_put_edit_and_delete_are_visible_on_other_gateway(
    embedder, cluster, client, passage_id, embedders_by_space
):
    other_client = cluster.get_client(1)
    assert other_client.get_passage(passage_id) is None
    first_version = client.put_passage(passage_id, "first wording", {"owner": passage_id})
    assert (
        other_client.get_passage(passage_id).items()
        >= {
            "id": passage_id,
            "text": "first wording",
            "metadata": {"owner": passage_id},
            "version": first_version,
            "shard": compute_shard(passage_id, 4),
            "space": next(iter(embedders_by_space)),
        }.items()
    )
    second_version = other_client.put_passage(passage_id, "second wording", {"owner": passage_id})
    [hit] = client.search("second wording", filter={"owner": passage_id})["hits"]
    assert (hit["text"], hit["version"]) == ("second wording", second_version)
    assert hit["distance"] == compute_own_distance(embedder, "second wording")
    client.declare_field("owner")
    delete_version = client.delete_passage(passage_id)
    other_client.send_request("GET", make_passage_path(passage_id)).expect_error(404)
    assert other_client.search("second wording", filter={"owner": passage_id})["hits"] == []
    assert first_version < second_version < delete_version < client.put_passage(passage_id, "third wording")
    assert client.get_passage(passage_id)["metadata"] == {}


def test_delete_of_unknown_id_succeeds(client, passage_id):
    reply = client.send_request("DELETE", make_passage_path(passage_id)).expect_json()
    assert reply["id"] == passage_id
    assert client.put_passage(passage_id, "text") > reply["version"]


@pytest.mark.parametrize(
    "unusual_id",
    ["a/b/../c", "..", ".", "a b+c", "100%", "%41", "?x=1#y", "合同/😀", "a\0b", "line\r\nbreak", '"\\', " "]
    + [pytest.param("é" * (MAXIMUM_ID_BYTES // 2), id="longest")],
    ids=ascii,
)
def test_id_is_an_arbitrary_string(client, unusual_id, passage_id):
    reply = client.send_request(
        "PUT", make_passage_path(unusual_id), {"text": "text", "metadata": {"owner": passage_id}}
    ).expect_json()
    passage = client.get_passage(unusual_id)
    [hit] = client.search("text", filter={"owner": passage_id})["hits"]
    assert reply["id"] == passage["id"] == hit["id"] == unusual_id
    assert passage["shard"] == compute_shard(unusual_id, 4)
    client.delete_passage(unusual_id)
    assert client.get_passage(unusual_id) is None


def test_plus_sign_in_path_is_not_a_space(client):
    assert client.send_request("PUT", "/v1/passages/x+y", {"text": "text"}).expect_json()["id"] == "x+y"


@pytest.mark.parametrize(
    "text",
    ["!!!", "😀", "a\0b", "  padded\r\n\ttext ", "<script>\"'\\</script>", "e\u0301 \u2028 \ufeff"]
    + [pytest.param("word " * (MAXIMUM_TEXT_BYTES // 5) + "x", id="longest")]
    + [pytest.param("x" * MAXIMUM_TEXT_BYTES, id="longest_token")],
    ids=ascii,
)
def test_text_is_stored_unchanged_and_found(client, embedder, passage_id, text):
    metadata = {"owner": passage_id, 'né"<\\>': "välue\n", "empty": ""}
    client.put_passage(passage_id, text, metadata)
    [hit] = client.search(text, filter={"owner": passage_id})["hits"]
    assert (hit["text"], hit["metadata"], hit["distance"]) == (
        text,
        metadata,
        compute_own_distance(embedder, text),
    )
    assert client.get_passage(passage_id)["text"] == text


@pytest.mark.parametrize("method", ["PUT", "GET", "DELETE"])
def test_rejects_oversized_id(client, method):
    body = {"text": "text"} if method == "PUT" else None
    response = client.send_request(method, make_passage_path("é" * 256 + "x"), body)
    message = response.expect_error(400, 413, 414)
    assert "id" in message.lower() and "512" in message and "513" in message


@pytest.mark.parametrize("encoded_id", ["%ff", "%zz", "%"])
def test_rejects_malformed_id(client, encoded_id):
    client.send_request("PUT", f"/v1/passages/{encoded_id}", {"text": "text"}).expect_error(400)


@pytest.mark.parametrize(
    ("body", "expected_words"),
    [
        pytest.param({}, ["text"], id="missing_text"),
        pytest.param({"text": ""}, ["text"], id="empty_text"),
        pytest.param({"text": " \t\r\n"}, ["text"], id="blank_text"),
        pytest.param({"text": 7}, ["text"], id="numeric_text"),
        pytest.param(
            {"text": "x" * (MAXIMUM_TEXT_BYTES + 1)}, ["text", "65536", "65537"], id="oversized_text"
        ),
        pytest.param({"text": "x", "metadata": ["x"]}, ["metadata"], id="metadata_list"),
        pytest.param({"text": "x", "metadata": {"party": {"a": "b"}}}, ["party"], id="nested_metadata"),
        pytest.param(["text"], [], id="array"),
        pytest.param(b"", [], id="empty_body"),
        pytest.param(b'{"text": "x"', [], id="truncated"),
        pytest.param(b'{"text": "x"} trailing', [], id="trailing_bytes"),
        pytest.param(b'{"text": "\xff"}', [], id="invalid_utf8"),
        pytest.param(b'{"text": "\\ud800"}', [], id="lone_surrogate"),
        pytest.param(b"[" * 100_000, [], id="deep_nesting"),
    ],
)
def test_rejected_put_names_cause_and_changes_nothing(client, passage_id, body, expected_words):
    client.put_passage(passage_id, "original")
    original = client.get_passage(passage_id)
    message = client.send_request("PUT", make_passage_path(passage_id), body).expect_error(400, 413)
    assert all(word in message for word in expected_words), message
    assert client.get_passage(passage_id) == original


def test_rejects_oversized_body_before_reading_it(client):
    headers = {"Content-Length": str(MAXIMUM_BODY_BYTES + 1)}
    assert str(MAXIMUM_BODY_BYTES) in client.send_bulk(b"", headers).expect_error(413)
    client.close()


def test_accepts_largest_body(client, passage_id):
    line = encode_json_lines([{"id": passage_id, "text": "text"}])
    padding = (b" " * 1023 + b"\n") * (MAXIMUM_BODY_BYTES // 1024)
    reply = client.send_bulk(padding[len(line) :] + line).expect_json()
    assert (reply["acknowledged"], reply["errors"]) == (1, [])


def test_repeated_idempotency_key_is_applied_once(cluster, client, passage_id):
    put_headers, delete_headers = ({"Idempotency-Key": f"{passage_id}-{name}"} for name in ("put", "delete"))
    put_version = client.put_passage(passage_id, "first", headers=put_headers)
    delete_version = client.delete_passage(passage_id, delete_headers)
    last_version = client.put_passage(passage_id, "last")
    other_client = cluster.get_client(1)
    assert other_client.put_passage(passage_id, "first", headers=put_headers) == put_version
    assert other_client.delete_passage(passage_id, delete_headers) == delete_version
    passage = client.get_passage(passage_id)
    assert (passage["text"], passage["version"]) == ("last", last_version)


def test_concurrent_requests_with_one_idempotency_key_are_applied_once(cluster, passage_id):
    def put_passage(url):
        return Client(url).put_passage(passage_id, "text", headers={"Idempotency-Key": passage_id})

    with ThreadPoolExecutor(16) as executor:
        versions = set(executor.map(put_passage, cluster.urls * 8))
    assert versions == {cluster.client.get_passage(passage_id)["version"]}


def test_reused_idempotency_key_never_acknowledges_unapplied_write(client, passage_id):
    headers = {"Idempotency-Key": passage_id}
    client.put_passage(passage_id, "first", headers=headers)
    for index in range(16):
        other_id = f"{passage_id}-{index}"
        response = client.send_request("PUT", make_passage_path(other_id), {"text": "other"}, headers)
        assert (client.get_passage(other_id) is not None) == (response.status == 200)


def test_repeated_bulk_is_applied_once(cluster, client, passage_id):
    records = [{"id": f"{passage_id}-{index}", "text": "first"} for index in range(20)]
    headers = {"Idempotency-Key": passage_id}
    assert client.send_bulk(records, headers).expect_json()["acknowledged"] == 20
    client.delete_passage(records[0]["id"])
    passages = [client.get_passage(record["id"]) for record in records]
    assert cluster.get_client(1).send_bulk(records, headers).expect_json()["acknowledged"] == 20
    assert [client.get_passage(record["id"]) for record in records] == passages


@pytest.mark.smoke
def test_bulk_applies_lines_of_one_id_in_order(client, passage_id):
    records = []
    for revision in range(300):
        for index in range(10):
            is_delete = (revision + index) % 3 == 0
            change = {"delete": True} if is_delete else {"text": f"revision {revision}"}
            records.append({"id": f"{passage_id}-{index}"} | change)
    client.load_passages(records, batch_size=len(records))
    for record in records[-10:]:
        assert (client.get_passage(record["id"]) or {}).get("text") == record.get("text")


def test_bulk_reports_bad_lines_and_applies_the_others(client, passage_id):
    lines = [
        json.dumps({"id": f"{passage_id}-first", "text": "text"}),
        "{not json",
        "",
        json.dumps({"text": "no ID"}),
        json.dumps({"id": passage_id}),
        json.dumps({"id": "x" * 513, "text": "text"}),
        json.dumps({"id": passage_id, "text": "x" * (MAXIMUM_TEXT_BYTES + 1)}),
        json.dumps({"id": "", "text": "text"}),
        json.dumps({"id": f"{passage_id}-first", "delete": False}),
        json.dumps({"_id": f"{passage_id}-last", "text": "text"}),
    ]
    reply = client.send_bulk("\n".join(lines).encode()).expect_json()
    assert reply["acknowledged"] == 2
    assert [error["line"] for error in reply["errors"]] == [2, 4, 5, 6, 7, 8, 9]
    assert all(
        400 <= error["status"] < 500 and error["code"] and error["message"] for error in reply["errors"]
    )
    assert client.get_passage(f"{passage_id}-first") and client.get_passage(f"{passage_id}-last")
    assert client.get_passage(passage_id) is None


def test_bulk_accepts_byte_order_mark_and_crlf(client, passage_id):
    lines = [json.dumps({"id": f"{passage_id}-{index}", "text": "text"}) for index in range(3)]
    reply = client.send_bulk("\r\n\r\n".join(lines).encode("utf-8-sig")).expect_json()
    assert (reply["acknowledged"], reply["errors"]) == (3, [])


def test_fault_injection_is_refused_by_default(client):
    client.send_request("POST", "/v1/faults", {"kind": "scale", "shard": 0, "magnitude": 0.02}).expect_error(
        403
    )


def test_unknown_route_gives_json_error(client):
    client.send_request("GET", "/v1/unknown").expect_error(404)
    client.send_request("PATCH", "/v1/passages/x", {"text": "x"}).expect_error(404, 405)


def test_accepts_chunked_body(client, passage_id):
    chunks = iter([b'{"te', b'xt": "chun', b'ked"}'])
    client.send_request("PUT", make_passage_path(passage_id), chunks).expect_json()
    assert client.get_passage(passage_id)["text"] == "chunked"


def test_interrupted_body_applies_no_line(cluster, client, passage_id):
    body = encode_json_lines([{"id": passage_id, "text": "text"}])
    header = f"POST /v1/bulk HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body) + 1}\r\n\r\n"
    with socket.create_connection(("127.0.0.1", cluster.base_port)) as connection:
        connection.sendall(header.encode() + body)
        connection.shutdown(socket.SHUT_WR)
        assert not connection.recv(1024).startswith(b"HTTP/1.1 200")
    assert client.get_passage(passage_id) is None

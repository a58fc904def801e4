"""A finished write that is retried with its idempotency key undoes no later write."""

import contextlib
import json
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client, encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents

pytestmark = pytest.mark.xdist_group("retried_writes")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


class Request:
    """A POST request with an idempotency key of its own."""

    def __init__(self, cluster, path, *lines):
        self.cluster = cluster
        self.arguments = ("POST", path, encode_json_lines(lines), {"Idempotency-Key": uuid.uuid4().hex})

    def send(self, gateway_index=1):
        with contextlib.closing(Client(self.cluster.urls[gateway_index])) as client:
            return client.send_request(*self.arguments)


def change_by_filter(cluster, path, document_id, **fields):
    body = {"filter": {"document": document_id}, "confirm": True, **fields}
    return cluster.client.send_request("POST", path, body).expect_json()


def test_finished_document_write_returns_its_first_reply(cluster):
    write_documents(cluster, make_document("finished", make_clauses(5), client="acme"))
    cluster.client.put_passage("unrelated#7", "No document.")
    lines = [make_document(name, make_clauses(3, "Vendor")) for name in ("finished", "unrelated", "created")]
    request = Request(cluster, "/v1/documents", *lines, {"id": "deleted", "delete": True}, {"id": "invalid"})
    reply = request.send(0).expect_json()
    assert (reply["acknowledged"], reply["passage_count"]) == (3, 6)
    later_lines = [make_document(name, make_clauses(4)) for name in ("created", "deleted")]
    write_documents(cluster, {"id": "finished", "delete": True}, *later_lines)
    assert request.send().expect_json() == reply
    check_document(cluster, "finished", [])
    for name in ("created", "deleted"):
        check_document(cluster, name, make_clauses(4))


def test_reused_key_applies_a_request_with_other_content(cluster):
    for clauses in (make_clauses(2), make_clauses(3, "Vendor")):
        document = make_document("reused", clauses)
        cluster.client.send_request("POST", "/v1/documents", document, {"Idempotency-Key": "a"}).expect_json()
        check_document(cluster, "reused", clauses)


@pytest.mark.parametrize("path", ["/v1/passages/sorted%230", "/v1/bulk", "/v1/documents", "/v1/update"])
def test_retry_may_serialize_its_content_differently(cluster, path):
    metadata = {"state": "sign\u00e9", "client": "acme"}
    body = {"id": "sorted" if path == "/v1/documents" else "sorted#0", "text": "First.", "metadata": metadata}
    if path == "/v1/update":
        body = {"set": metadata, "filter": {"document": "sorted"}}
    later_lines = [{"id": "sorted", "delete": True}, make_document("sorted", ["Later."])]
    for text in (json.dumps(body), json.dumps(body, sort_keys=True, ensure_ascii=False, separators=",:")):
        write_documents(cluster, *later_lines)
        method = "PUT" if "passages" in path else "POST"
        cluster.client.send_request(method, path, text.encode(), {"Idempotency-Key": path}).expect_json()
    check_document(cluster, "sorted", ["Later."])


def send_dated_write(cluster, path, document_id, signed, **headers):
    metadata = {"signed": signed, "document": document_id}
    body = {"id": f"{document_id}#0", "text": "First.", "metadata": metadata}
    if path == "documents":
        body["id"] = document_id
    elif path == "update":
        body = {"filter": {"document": document_id}, "set": {"signed": signed}}
    elif path == "delete":
        body = {"filter": {"document": document_id}}
    method, path = ("PUT", f"passages/{document_id}%230") if path == "passages" else ("POST", path)
    return cluster.client.send_request(
        method, f"/v1/{path}", body, headers | {"Idempotency-Key": document_id}
    )


@pytest.mark.parametrize("path", ["passages", "bulk", "documents", "update", "delete"])
def test_retry_without_the_date_order_header_keeps_a_later_put(cluster, path):
    document_id = uuid.uuid4().hex
    for headers in ({"Date-Order": "signed=dmy"}, {}, {"Date-Order": "mdy"}):
        cluster.client.put_passage(f"{document_id}#0", "Later.", {"document": document_id})
        send_dated_write(cluster, path, document_id, "2024-03-01", **headers).expect_json()
        if headers != {"Date-Order": "signed=dmy"}:
            check_document(cluster, document_id, ["Later."])


@pytest.mark.parametrize("path", ["passages", "bulk", "documents", "update"])
def test_date_order_is_content_by_the_values_that_it_changes(cluster, path):
    document_id = uuid.uuid4().hex
    write_documents(cluster, make_document(document_id, ["First."]))
    send_dated_write(cluster, path, document_id, "01/03/2024").expect_json()
    check_document(cluster, document_id, ["First."], signed="01/03/2024")
    # The last request has the same values as the first with a header.
    for order, expected in (("dmy", "2024-03-01"), ("mdy", "2024-01-03"), ("signed=dmy", "2024-01-03")):
        send_dated_write(cluster, path, document_id, "01/03/2024", **{"Date-Order": order}).expect_json()
        check_document(cluster, document_id, ["First."], signed=expected)


def test_finished_update_and_delete_return_their_first_counts(cluster):
    document = make_document("counted", make_clauses(5), only_here=1)
    write_documents(cluster, document)
    update = Request(cluster, "/v1/update", {"filter": {"only_here": 1}, "set": {"client": "public"}})
    assert update.send(0).expect_json() == {"updated_count": 5}
    change_by_filter(cluster, "/v1/update", "counted", set={"client": "globex"})
    assert update.send().expect_json() == {"updated_count": 5}
    check_document(cluster, "counted", make_clauses(5), only_here=1, client="globex")

    delete = Request(cluster, "/v1/delete", {"filter": {"only_here": 1}})
    with ThreadPoolExecutor() as executor:
        for response in [*executor.map(delete.send, [0, 1, 0, 1]), delete.send()]:
            assert response.expect_json() == {"deleted_count": 5}
    write_documents(cluster, document)
    assert delete.send().expect_json() == {"deleted_count": 5}
    check_document(cluster, "counted", make_clauses(5), only_here=1)


def test_refusal_of_a_line_is_its_result_although_the_cause_has_gone(cluster):
    cluster.client.put_passage("occupied#3", "No document.")
    request = Request(cluster, "/v1/documents", make_document("occupied", ["New."]))
    reply = request.send(0).expect_json()
    assert [error["status"] for error in reply["errors"]] == [409]
    assert request.send().expect_json() == reply
    cluster.client.delete_passage("occupied#3")
    (error,) = request.send().expect_json()["errors"]
    assert error["status"] == 409 and "new key" in error["message"]
    check_document(cluster, "occupied", [])


def test_concurrent_attempts_apply_each_line_once(cluster):
    lines = [
        make_document("once", make_clauses(50)),
        {"id": "once", "delete": True},
        make_document("once", ["Last."]),
    ]
    request = Request(cluster, "/v1/documents", *lines)
    first_version = cluster.client.delete_passage("once#0")
    with ThreadPoolExecutor() as executor:
        for response in executor.map(request.send, [0, 1] * 3):
            assert response.expect_json() == {"acknowledged": 3, "errors": [], "passage_count": 51}
    assert cluster.client.get_passage("once#0")["version"] == first_version + 1
    check_document(cluster, "once", ["Last."])


def test_retry_finds_its_line_on_the_shard_of_another_listed_id(cluster):
    ids = [f"listed-{index}" for index in range(8)]
    request = Request(cluster, "/v1/documents", make_document(ids, ["First."]))
    reply = request.send().expect_json()
    for document_id in reversed(ids):
        write_documents(cluster, make_document(document_id, ["Later."]))
        assert request.send().expect_json() == reply
        check_document(cluster, document_id, ["Later."])

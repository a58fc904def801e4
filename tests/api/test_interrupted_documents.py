"""A document request that one shard cannot take writes its other documents whole, and a retry writes the rest."""

import itertools
import uuid
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from support.client import Client, encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.oracle import compute_shard

pytestmark = pytest.mark.xdist_group("interrupted_documents")

OLD_CLAUSES, NEW_CLAUSES, LATER_CLAUSES = make_clauses(5, "Seller"), make_clauses(3, "Vendor"), ["Later."]
GROUP_LINE_COUNT = 4096
SCENARIOS = ["unchanged", "amended", "deleted", "updated", "cancelled", "long"]


def make_document_id(shard):
    ids = (uuid.uuid4().hex for _ in itertools.count())
    return next(each for each in ids if compute_shard(f"{each}#0", 2) == shard)


def send_request(cluster, request, **headers):
    client = Client(cluster.urls[0])
    return client.send_request(
        "POST", "/v1/documents", request.body, {"Idempotency-Key": request.applied_id} | headers
    )


def read_texts(cluster, document_id):
    reply = cluster.client.send_request("GET", f"/v1/document?id={document_id}").expect_json()
    return [passage["text"] for passage in reply["passages"]]


@pytest.fixture(scope="module")
def outage(start_module_cluster):
    """Each scenario's request has amended applied_id, and failed to amend pending_id. All shards serve again."""
    cluster = start_module_cluster(shards=2, replicas=1, nodes=2, etcd_members=1)
    nodes = [shard["replicas"][0]["node"] for shard in cluster.client.get_cluster_state()["shards"]]
    assert nodes[0] != nodes[1]
    requests = {}
    for name in SCENARIOS:
        ids = make_document_id(0), make_document_id(1)
        write_documents(cluster, *(make_document(each, OLD_CLAUSES, client="acme") for each in ids))
        lines = [make_document(each, NEW_CLAUSES, state="signed") for each in ids]
        if name == "long":
            lines += [{"id": "filler", "delete": True}] * GROUP_LINE_COUNT + [{"id": ids[1], "delete": True}]
        requests[name] = SimpleNamespace(applied_id=ids[0], pending_id=ids[1], body=encode_json_lines(lines))
    cluster.kill_processes(nodes[1])
    with ThreadPoolExecutor(len(requests)) as executor:
        for response in executor.map(lambda request: send_request(cluster, request), requests.values()):
            assert "repeat the request" in response.expect_error(503)
    available_id = make_document_id(0)
    reply = write_documents(cluster, make_document(available_id, NEW_CLAUSES))
    texts = read_texts(cluster, available_id)
    cluster.start_processes(nodes[1])
    cluster.wait_until_verified()
    cluster.wait_for_full_answers()
    return SimpleNamespace(cluster=cluster, requests=requests, reply=reply, texts=texts)


def test_document_needs_only_its_own_shard(outage):
    assert (outage.reply["errors"], outage.texts) == ([], NEW_CLAUSES)


def test_each_document_is_whole_and_readable_until_the_retry_completes_the_request(outage):
    cluster, request = outage.cluster, outage.requests["unchanged"]
    assert read_texts(cluster, request.applied_id) == NEW_CLAUSES
    assert read_texts(cluster, request.pending_id) == OLD_CLAUSES
    applied = cluster.client.get_passage(f"{request.applied_id}#0")
    assert send_request(cluster, request).expect_json() == {
        "acknowledged": 2,
        "errors": [],
        "passage_count": 6,
    }
    assert cluster.client.get_passage(f"{request.applied_id}#0") == applied
    check_document(cluster, request.pending_id, NEW_CLAUSES, client="acme", state="signed")


@pytest.mark.parametrize(
    ("name", "applied_clauses", "applied_metadata", "kept_metadata"),
    [
        ("amended", LATER_CLAUSES, {"client": "globex", "state": "signed"}, {"client": "globex"}),
        ("deleted", [], {}, {}),
        ("updated", NEW_CLAUSES, {"client": "globex", "state": "signed"}, {"client": "globex"}),
    ],
)
def test_retry_applies_only_the_lines_that_never_applied(
    outage, name, applied_clauses, applied_metadata, kept_metadata
):
    cluster, request = outage.cluster, outage.requests[name]
    for document_id in (request.applied_id, request.pending_id):
        if name == "updated":
            body = {"filter": {"document": document_id}, "set": {"client": "globex"}}
            cluster.client.send_request("POST", "/v1/update", body).expect_json()
        else:
            amendment = make_document(document_id, LATER_CLAUSES, client="globex")
            write_documents(cluster, amendment if name == "amended" else {"id": document_id, "delete": True})
    for _ in range(2):
        assert send_request(cluster, request).expect_json()["errors"] == []
        check_document(cluster, request.applied_id, applied_clauses, **applied_metadata)
        check_document(cluster, request.pending_id, NEW_CLAUSES, state="signed", **kept_metadata)


def test_cancellation_acknowledges_the_applied_lines_and_prevents_the_others(outage):
    cluster, request = outage.cluster, outage.requests["cancelled"]
    for headers in ({"Cancel-Request": "true"}, {}):
        reply = send_request(cluster, request, **headers).expect_json()
        assert (reply["acknowledged"], [(error["line"], error["status"]) for error in reply["errors"]]) == (
            1,
            [(2, 409)],
        )
    check_document(cluster, request.applied_id, NEW_CLAUSES, client="acme", state="signed")
    check_document(cluster, request.pending_id, OLD_CLAUSES, client="acme")


def test_later_line_of_a_long_request_does_not_overtake_a_failed_one(outage):
    cluster, request = outage.cluster, outage.requests["long"]
    assert read_texts(cluster, request.pending_id) == OLD_CLAUSES
    assert send_request(cluster, request).expect_json()["acknowledged"] == GROUP_LINE_COUNT + 3
    check_document(cluster, request.pending_id, [])

"""A change by filter that has lost its document lock reports no success for a mixed result."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.documents import make_clauses, make_document, write_documents
from support.oracle import compute_shard
from support.waiting import wait_until

DOCUMENT_ID = next(
    f"lease-{index}"
    for index in itertools.count()
    if [compute_shard(f"lease-{index}#{number}", 2) for number in range(2)] == [0, 1]
)


def has_client_field(cluster):
    passage = cluster.client.get_passage(f"{DOCUMENT_ID}#0")
    return passage is not None and "client" in passage["metadata"]


@pytest.mark.parametrize(
    ("path", "fields"), [("/v1/delete", {}), ("/v1/update", {"remove": ["client"]})], ids=["delete", "update"]
)
def test_change_that_an_amendment_overtakes_is_not_acknowledged(start_cluster, sample_passages, path, fields):
    """The amendment copies `client` from passage 1 to passage 0, and leaves no match on shard 1."""
    cluster = start_cluster(shards=2)
    cluster.client.load_passages(sample_passages)
    write_documents(cluster, make_document(DOCUMENT_ID, make_clauses(2), client="vandelay"))
    body = {"filter": {"client": "vandelay"}, "confirm": True, **fields}

    # A drifted shard takes the barrier, but delays the read of its matches until it is repaired.
    cluster.client.inject_fault(kind="weights", magnitude=0.02, shard=1, stored_fraction=1)
    with ThreadPoolExecutor() as executor:
        change = executor.submit(cluster.get_client(1).send_request, "POST", path, body)
        wait_until(lambda: change.done() or not has_client_field(cluster), "shard 0 is changed", interval_s=0)
        cluster.pause_processes("gateway-1")
        try:
            write_documents(cluster, make_document(DOCUMENT_ID, make_clauses(1, "Vendor")))
        finally:
            cluster.resume_processes("gateway-1")
    assert change.result().status == 503 or not has_client_field(cluster)

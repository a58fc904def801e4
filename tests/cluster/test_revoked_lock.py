"""A change by filter that has lost its document lock reports no success for a mixed result."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.documents import make_clauses, make_document, write_documents
from support.waiting import wait_until

# A change by filter lists this many passages in two steps.
CLAUSE_COUNT = 6000
LAST_ID_OF_FIRST_STEP = sorted(f"lease#{index}" for index in range(CLAUSE_COUNT))[4351]


def has_client_field(cluster, passage_id="lease#0"):
    passage = cluster.client.get_passage(passage_id)
    return passage is not None and "client" in passage["metadata"]


@pytest.mark.parametrize(
    ("path", "fields"), [("/v1/delete", {}), ("/v1/update", {"remove": ["client"]})], ids=["delete", "update"]
)
def test_change_that_an_amendment_overtakes_is_not_acknowledged(start_cluster, path, fields):
    """The amendment gives `client` back to passage 0, and deletes the second step's passages."""
    cluster = start_cluster(shards=1)
    write_documents(cluster, make_document("lease", make_clauses(CLAUSE_COUNT), client="vandelay"))
    body = {"filter": {"client": "vandelay"}, "confirm": True, **fields}
    with ThreadPoolExecutor() as executor:
        change = executor.submit(cluster.get_client(1).send_request, "POST", path, body)
        wait_until(lambda: change.done() or not has_client_field(cluster), "it has begun", interval_s=0)
        # A drifted shard takes the first step's writes, but delays the second listing until it is repaired.
        cluster.client.inject_fault(kind="weights", magnitude=0.02, shard=0, stored_fraction=0.01)
        wait_until(
            lambda: change.done() or not has_client_field(cluster, LAST_ID_OF_FIRST_STEP), "the step ends"
        )
        cluster.pause_processes("gateway-1")
        try:
            amendment = make_document("lease", make_clauses(1, "Vendor"))
            # It is refused if only some passages have lost the field.
            errors = write_documents(cluster, amendment)["errors"]
            if errors:
                assert [error["status"] for error in errors] == [409]
                assert write_documents(cluster, amendment | {"client": "vandelay"})["errors"] == []
        finally:
            cluster.resume_processes("gateway-1")
    assert change.result().status == 503 or not has_client_field(cluster)

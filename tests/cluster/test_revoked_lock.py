"""A request that has lost its document lock reports no success for a mixed result, and stores no outcome."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.documents import make_clauses, make_document, write_documents
from support.proxy import TcpProxy
from support.recovery import set_argument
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
        wait_until(
            lambda: change.done() or not has_client_field(cluster, "lease#1"), "it has begun", interval_s=0
        )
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


def test_delayed_outcome_does_not_replace_that_of_the_repetition(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, etcd_members=1, insecure=True)
    clauses = make_clauses(3)
    body = encode_json_lines([make_document("lease", clauses)])
    is_delayed, is_released = threading.Event(), threading.Event()

    def write_document(gateway_index):
        client = cluster.get_client(gateway_index)
        return client.send_request("POST", "/v1/documents", body, headers={"Idempotency-Key": "first"})

    def delay_outcome(data):
        # A serialized ChangeRecord with is_finished, whose first LineOutcome has only an error_code.
        if b"\x08\x01\x1a\x02\x10" in data:
            is_delayed.set()
            is_released.wait()

    with (
        TcpProxy(cluster.client.get_cluster_state()["nodes"][0]["address"]) as proxy,
        ThreadPoolExecutor() as executor,
    ):
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        # The first attempt is refused because of this passage.
        cluster.client.send_request("PUT", "/v1/passages/lease%230", {"text": "notice"}).expect_json()
        proxy.on_request = delay_outcome
        first_attempt = executor.submit(write_document, 1)
        try:
            wait_until(is_delayed.is_set, "the first attempt sends its outcome")
            cluster.client.send_request("DELETE", "/v1/passages/lease%230").expect_json()
            acknowledged = write_document(0).expect_json()
        finally:
            is_released.set()
        first_attempt.result()
        assert acknowledged["errors"] == []
        assert write_document(0).expect_json() == acknowledged
        assert first_attempt.result().status == 503

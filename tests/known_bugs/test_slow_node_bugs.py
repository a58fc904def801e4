"""Writes on nodes that apply their log slowly. Injected faults replace the lack of processor time."""

import time
from concurrent.futures import ThreadPoolExecutor, as_completed

import pytest
from support.binary import REPOSITORY
from support.disk_faults import DiskFaults
from support.keys import connect
from support.preload import preload_library
from support.waiting import wait_until

pytestmark = pytest.mark.long

# The timeout of a write is 10 s.
APPLY_DURATION_S = 15
LOADER_COUNT = 30
PUT_COUNT = 4
# A write of over 16 KiB waits for the primary's write window.
LARGE_TEXT = "The rent is due. " * 2000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 209: one entry outlasts the write timeout")
def test_update_of_a_slow_document_succeeds_if_it_applies(start_small_cluster, monkeypatch):
    monkeypatch.setenv("DISK_FAULT_SPINS", "1")
    cluster = start_small_cluster()
    cluster.client.put_passage("lease#0", "The rent is due.", {"document": "lease"})
    update = {"filter": {"document": "lease"}, "set": {"stage": "signed"}}
    with ThreadPoolExecutor() as executor, DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("pwrite", ".vectors")
        reply = executor.submit(connect(cluster).send_request, "POST", "/v1/update", update)
        faults.wait_for_match()
        time.sleep(APPLY_DURATION_S)
    wait_until(lambda: cluster.client.count_passages(update["set"]) == 1, "the update is applied")
    assert reply.result().status != 503


@pytest.fixture
def lagging_cluster(start_small_cluster, monkeypatch, tmp_path):
    """Each commit takes 200 ms. The evicted node-2 stores the log, and has not applied its trimmed part."""
    preload_library(monkeypatch, REPOSITORY / "tests/api/slow_sync.c", tmp_path)
    monkeypatch.setenv("DISK_FAULT_SPINS", "1")
    monkeypatch.setenv("SLOW_SYNC_PATH", str(tmp_path / "slow"))
    cluster = start_small_cluster(replicas=3, nodes=3)
    with DiskFaults(cluster, "node-2") as faults:
        cluster.pause_processes("node-2")
        # A member is a candidate for admission once it has applied the start of the epoch. A delete writes no
        # vector, so node-2 applies these before the rule matches.
        wait_until(
            lambda: cluster.client.send_request("DELETE", "/v1/passages/none").status == 200,
            "node-2 is evicted",
        )
        cluster.client.load_passages([{"id": f"{index:0500}", "delete": True} for index in range(4000)])
        cluster.client.load_passages([{"id": f"p{index}", "text": "Rent. " * 500} for index in range(2500)])
        faults.set_rule("pwrite", ".vectors")
        cluster.resume_processes("node-2")
        faults.wait_for_match()
        (tmp_path / "slow").touch()
        yield cluster
        (tmp_path / "slow").unlink()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1013: a large put waits behind the load")
def test_large_puts_succeed_during_a_load_while_a_replica_catches_up(lagging_cluster):
    def send_batch(index):
        return connect(lagging_cluster).send_bulk([{"id": f"loaded-{index}", "text": LARGE_TEXT}])

    def send_put(index):
        return connect(lagging_cluster).send_request("PUT", f"/v1/passages/{index}", {"text": LARGE_TEXT})

    with ThreadPoolExecutor(LOADER_COUNT + PUT_COUNT) as executor:
        next(as_completed([executor.submit(send_batch, index) for index in range(LOADER_COUNT)]))
        responses = list(executor.map(send_put, range(PUT_COUNT)))
    messages = [each.expect_error(429, 503) for each in responses if each.status != 200]
    assert [message for message in messages if "large writes wait" in message] == []

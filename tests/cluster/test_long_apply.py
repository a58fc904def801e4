"""What happens beside one log entry that takes long to apply."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client, make_passage_path
from support.disk_faults import DiskFaults
from support.oracle import compute_shard

SINGLE_PROCESS_OPTIONS = {"gateways": 1, "controllers": 1, "etcd_members": 1, "node_threads": 1}
# A member that applies nothing for 5 s is stalled.
APPLY_DURATION_S = 7


def find_passage_path(shard):
    return make_passage_path(
        next(each for each in map(str, itertools.count()) if compute_shard(each, 2) == shard)
    )


def send_put(cluster, shard):
    return Client(cluster.urls[0]).send_request("PUT", find_passage_path(shard), {"text": "Rent."})


def test_long_entry_delays_no_write_of_another_shard(start_cluster):
    cluster = start_cluster(shards=2, replicas=1, nodes=1, **SINGLE_PROCESS_OPTIONS)
    send_put(cluster, 1).expect_json()
    with ThreadPoolExecutor() as executor, DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("pwrite", ".vectors")
        executor.submit(send_put, cluster, 0)
        faults.wait_for_match()
        # A delete writes no vector.
        assert cluster.client.send_request("DELETE", find_passage_path(1)).status == 200


@pytest.mark.long
def test_replica_that_computes_a_long_entry_is_not_evicted(start_cluster, monkeypatch):
    monkeypatch.setenv("DISK_FAULT_SPINS", "1")
    cluster = start_cluster(shards=2, replicas=3, nodes=3, **SINGLE_PROCESS_OPTIONS)
    with ThreadPoolExecutor() as executor, DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("pwrite", ".vectors")
        reply = executor.submit(send_put, cluster, 1)
        faults.wait_for_match()
        time.sleep(APPLY_DURATION_S)
        assert not reply.done(), "the write was acknowledged without the replica of node-0"
        faults.clear_rule()
        assert reply.result().status == 200

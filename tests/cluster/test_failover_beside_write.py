"""What a failover waits for."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client, make_passage_path
from support.disk_faults import DiskFaults
from support.oracle import compute_shard
from support.waiting import wait_until


def find_passage_id(shard):
    return next(each for each in map(str, itertools.count()) if compute_shard(each, 2) == shard)


def test_failover_does_not_wait_for_a_write_of_shard_0(start_cluster):
    cluster = start_cluster(shards=2, replicas=3, nodes=6, gateways=1, controllers=1)
    floor_nodes, other_nodes = (
        {replica["node"] for replica in shard["replicas"]}
        for shard in cluster.client.get_cluster_state()["shards"]
    )
    if floor_nodes & other_nodes:
        pytest.fail(f"the shards share nodes: {floor_nodes & other_nodes}")

    def send_put(shard):
        return Client(cluster.urls[0]).send_request(
            "PUT", make_passage_path(find_passage_id(shard)), {"text": "Rent."}
        )

    def is_shard_verified():
        replicas = cluster.client.get_cluster_state()["shards"][1]["replicas"]
        return all(replica["state"] == "verified" for replica in replicas)

    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        faults = [stack.enter_context(DiskFaults(cluster, name)) for name in floor_nodes]
        # A write that is committed and cannot store its vectors stands for one that takes long to apply.
        for each in faults:
            each.set_rule("pwrite", ".vectors")
        executor.submit(send_put, 0)
        for each in faults:
            each.wait_for_match()
        send_put(1).expect_json()
        cluster.kill_processes(min(other_nodes))
        assert send_put(1).status == 200
        # The second floor is logged while the first still awaits its apply.
        cluster.start_processes(min(other_nodes))
        wait_until(is_shard_verified, "the restarted replica is verified")
        assert send_put(1).status == 200
        cluster.kill_processes(max(other_nodes))
        assert send_put(1).status == 200

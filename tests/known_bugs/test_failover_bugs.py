"""What a failover waits for."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from conditions import holds_within
from support.client import Client, make_passage_path
from support.disk_faults import DiskFaults
from support.oracle import compute_shard


def find_passage_id(shard):
    return next(each for each in map(str, itertools.count()) if compute_shard(each, 2) == shard)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 212: a floor counts only once it is applied"
)
def test_failover_does_not_wait_for_a_write_of_shard_0(start_small_cluster):
    cluster = start_small_cluster(shards=2, replicas=3, nodes=6)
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
        reply = executor.submit(send_put, 1)
        assert holds_within(reply.done, 5) and reply.result().status == 200

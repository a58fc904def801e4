"""A node that is suspended for most of the time, but never for as long as a timeout, leaves the in-sync sets."""

import itertools
import time

from support.cluster import list_replicas
from support.waiting import wait_until


def test_slow_node_is_evicted_until_it_runs_at_full_speed(start_cluster):
    cluster = start_cluster(shards=3, replicas=3, nodes=3, gateways=1, etcd_members=1)
    passage_ids = (f"passage-{index}" for index in itertools.count())

    def is_evicted_after_suspension():
        cluster.pause_processes("node-1")
        time.sleep(0.6)
        cluster.resume_processes("node-1")
        cluster.client.put_passage(next(passage_ids), "notice")
        replicas = list_replicas(cluster.client.get_cluster_state())
        return all(
            replica["state"] == "recovering" and not replica["primary"]
            for replica in replicas
            if replica["node"] == "node-1"
        )

    wait_until(is_evicted_after_suspension, "every replica of node-1 is evicted")
    assert "is suspended for over a third of the time" in cluster.read_log("node-1")
    cluster.wait_until_verified()
    assert "runs at full speed again" in cluster.read_log("node-1")

"""Rebuilding, adding and draining nodes under search and write load."""

import collections

import pytest
from support.cluster import list_replicas
from support.workload import Workload


def count_replicas(state):
    return collections.Counter(replica["node"] for replica in list_replicas(state))


@pytest.mark.smoke
def test_dead_node_is_rebuilt_elsewhere(start_cluster, sample_passages, embedders_by_space):
    cluster = start_cluster(nodes=4, controller_argument="--rebuild-timeout-seconds=3")
    cluster.client.load_passages(sample_passages)
    with Workload(cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        cluster.kill_processes("node-0")
        expected_counts = {"node-1": 4, "node-2": 4, "node-3": 4}
        cluster.wait_for_state(lambda state: count_replicas(state) == expected_counts, "node-0 is replaced")
        # Only the rebuilt replicas give each shard a majority now.
        cluster.kill_processes("node-1")
        workload.wait_for_progress(write_count=100)
    workload.check_promises(embedders_by_space, 4)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_node_is_replaced_under_load(start_cluster, sample_passages, embedders_by_space, replica_count):
    cluster = start_cluster(shards=8, replicas=replica_count)
    cluster.client.load_passages(sample_passages)
    with Workload(cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        cluster.options["nodes"] = 4
        cluster.start_all()
        assert set(count_replicas(cluster.client.get_cluster_state()).values()) == {2 * replica_count}
        assert "drain it first" in cluster.run_command("nodes", "remove", "node-0", check=False).stderr
        cluster.run_command("nodes", "drain", "node-0", "--wait")
        cluster.kill_processes("node-0")
        cluster.wait_for_state(lambda state: not state["nodes"][0]["alive"], "node-0 is dead")
        cluster.run_command("nodes", "remove", "node-0")
        workload.wait_for_progress()
    workload.check_promises(embedders_by_space, 8)
    assert workload.history.count_operations()["partial_answers"] == 0
    assert [node["name"] for node in cluster.wait_until_verified()["nodes"]] == ["node-1", "node-2", "node-3"]


def test_drain_is_refused_without_spare_node(start_cluster):
    cluster = start_cluster()
    assert "add a node first" in cluster.run_command("nodes", "drain", "node-0", check=False).stderr
    cluster.client.send_request("PUT", "/v1/drains/node-%FF").expect_error(404)
    assert not any(node["draining"] for node in cluster.client.get_cluster_state()["nodes"])

"""Rebuilding, adding and draining nodes under search and write load."""

import collections
import errno

import pytest
from support.cluster import list_replicas
from support.disk_faults import DiskFaults
from support.waiting import wait_until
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


def test_replicas_of_a_failed_disk_are_rebuilt_elsewhere(start_cluster):
    # The timeout exceeds the 4 s between the node's attempts to open its database.
    cluster = start_cluster(nodes=4, controller_argument="--rebuild-timeout-seconds=6")
    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("sync", "0", errno.EIO)
        wait_until(cluster.can_write_all_shards, "node-0 is evicted")
        expected_counts = {"node-1": 4, "node-2": 4, "node-3": 4}
        cluster.wait_for_state(lambda state: count_replicas(state) == expected_counts, "node-0 is replaced")
        cluster.wait_until_verified()


def test_drain_ends_although_the_disk_of_its_node_blocks(start_cluster, sample_passages):
    cluster = start_cluster(nodes=4, shards=1, controller_argument="--rebuild-timeout-seconds=3")
    cluster.client.load_passages(sample_passages)
    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("sync", "view")
        cluster.run_command("nodes", "drain", "node-0")
        cluster.wait_for_state(lambda state: state["nodes"][0]["replica_count"] == 0, "the drain ends")
        faults.wait_for_match()
        assert cluster.client.count_passages() == len(sample_passages)


def test_move_is_redirected_if_the_disk_of_its_destination_blocks(start_cluster, sample_passages):
    cluster = start_cluster(nodes=5, shards=1, controller_argument="--rebuild-timeout-seconds=3")
    cluster.client.load_passages(sample_passages)
    hosting_nodes = sorted(count_replicas(cluster.client.get_cluster_state()))
    blocked_node, spare_node = sorted(set(cluster.list_names("node")) - set(hosting_nodes))
    with DiskFaults(cluster, blocked_node) as faults:
        faults.set_rule("sync", ".log")
        cluster.run_command("nodes", "drain", hosting_nodes[0])
        faults.wait_for_match()
        expected_nodes = {*hosting_nodes[1:], spare_node}
        cluster.wait_for_state(lambda state: set(count_replicas(state)) == expected_nodes, "the move ends")

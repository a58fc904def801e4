"""Restarted replicas wait for a controller, even if all of them agree. The first two tests look the same to them."""

import shutil
import time

from support.recovery import assert_passage_ids, erase_disks, search_all, write_passages

OPTIONS = {"shards": 1, "nodes": 5, "controllers": 1, "controller_argument": "--rebuild-timeout-seconds=2"}
FIRST_VOTERS = ["node-0", "node-1", "node-2"]


def assert_searches_wait_for_the_controller(cluster, expected_ids):
    cluster.start_processes(*FIRST_VOTERS, "gateway-0")
    for _ in range(20):
        search_all(cluster).expect_error(503)
        time.sleep(0.2)
    cluster.start_all()
    assert_passage_ids(cluster, expected_ids)


def wait_for_voters(cluster, expected_nodes):
    def has_expected_voters(state):
        states = {replica["node"]: replica["state"] for replica in state["shards"][0]["replicas"]}
        return states == dict.fromkeys(expected_nodes, "verified")

    cluster.wait_for_state(has_expected_voters, f"the shard is on {expected_nodes}")


def test_all_restarted_voters_answer_only_once_a_controller_is_active(start_cluster):
    cluster = start_cluster(**OPTIONS)
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes("controller-0", *cluster.list_names("node", "gateway"))
    assert_searches_wait_for_the_controller(cluster, expected_ids)


def test_restarted_former_voters_with_equal_logs_return_no_deleted_passage(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS)
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes("controller-0", "gateway-0", *FIRST_VOTERS)
    for name in ("node-0", "node-1"):
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    cluster.start_processes("node-0", "node-1", "controller-0")
    wait_for_voters(cluster, ["node-0", "node-1", "node-3"])
    cluster.kill_processes("node-1")
    wait_for_voters(cluster, ["node-0", "node-3", "node-4"])
    assert cluster.get_client(1).send_request("DELETE", "/v1/passages/old0").status == 200

    # Of the shard's three disks, only that of node-0 becomes outdated.
    cluster.kill_processes("controller-0", "gateway-1", "node-0", "node-3", "node-4")
    erase_disks(cluster, ["node-0", "node-1"])
    for name in ("node-0", "node-1"):
        shutil.copytree(tmp_path / name, cluster.get_data_directory(name))
    assert_searches_wait_for_the_controller(cluster, expected_ids - {"old0"})


def test_restarted_voters_refuse_a_gateway_that_has_kept_running(start_cluster):
    """A restarted gateway refuses searches by itself, so only this case shows that the replicas do."""
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    assert_passage_ids(cluster, expected_ids)
    node_names = cluster.list_names("node")
    cluster.kill_processes("controller-0", *node_names)
    cluster.start_processes(*node_names)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert "shard 0 is" in search_all(cluster).expect_error(503)
        time.sleep(0.2)
    cluster.start_all()
    assert_passage_ids(cluster, expected_ids)

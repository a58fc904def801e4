"""A restore of etcd while the nodes that know the most are down, and damaged or unreadable state files."""

import re
import subprocess

import pytest
from support.recovery import (
    NODES,
    assert_passage_ids,
    assert_shards_wait,
    erase_disks,
    kill_all_processes,
    restore_etcd_snapshot,
    save_etcd_snapshot,
    write_passages,
)
from support.waiting import wait_until


def restart_from_snapshot(cluster, snapshot_directory, nodes, erased_names=()):
    """Restart with only these nodes. The controller and the gateway lose what they knew."""
    kill_all_processes(cluster)
    restore_etcd_snapshot(cluster, snapshot_directory)
    erase_disks(cluster, ["controller-0", "gateway-0", *erased_names])
    cluster.start_processes("etcd-0", "controller-0", "gateway-0", *nodes)


def test_empty_disk_and_outdated_node_do_not_serve_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(shards=2, controllers=1)
    expected_ids = write_passages(cluster, "old")
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.kill_processes("node-2")
    expected_ids |= write_passages(cluster, "new")
    restart_from_snapshot(cluster, tmp_path / "snapshot", NODES[1:], ["node-1"])
    wait_until(
        lambda: all(cluster.read_current_log(name).count("opened with") == 2 for name in NODES[1:]),
        "the replicas are open",
    )
    assert cluster.client.send_request("DELETE", "/v1/passages/absent").status == 503
    assert_shards_wait(cluster, expected_ids, "[node-0] have not reported")
    cluster.start_all()
    assert_passage_ids(cluster, expected_ids)


def test_nodes_that_rejoined_with_new_disks_know_that_the_shard_has_moved(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, nodes=3, controllers=1)
    expected_ids = write_passages(cluster, "old")
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.options["nodes"] = 6
    cluster.start_all()
    cluster.kill_processes("node-0")
    for name in NODES:
        cluster.run_command("nodes", "drain", name, "--wait")
    expected_ids |= write_passages(cluster, "new")
    cluster.kill_processes("controller-0", *NODES[1:])
    erase_disks(cluster, NODES[1:])
    cluster.start_processes("controller-0", *NODES[1:])
    wait_until(
        lambda: all((cluster.get_data_directory(name) / "view").exists() for name in NODES[1:]),
        "both have rejoined",
    )
    restart_from_snapshot(cluster, tmp_path / "snapshot", NODES)
    assert_shards_wait(cluster, expected_ids, "etcd was rolled back: waiting for a node with a log")
    cluster.start_all()
    assert_passage_ids(cluster, expected_ids)


@pytest.fixture
def unplaced_snapshot_cluster(start_cluster, tmp_path):
    """Six nodes, of which the first three hold the shard. tmp_path/snapshot is from before any registered."""
    cluster = start_cluster(shards=1, nodes=3, controllers=1)
    kill_all_processes(cluster)
    cluster.remove_data()
    cluster.start_processes("etcd-0", "controller-0", "gateway-0")
    cluster.wait_for_state(lambda state: state["cluster_id"], "a new cluster exists")
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    argv = cluster.get_process("controller-0")["argv"]
    cluster.options["nodes"] = 6
    cluster.start_all()
    cluster.update_process("controller-0", argv=argv)  # Keeps --initial-nodes at 3.
    wait_until(lambda: (cluster.get_data_directory("node-3") / "view").exists(), "node-3 has stored its view")
    return cluster


def test_snapshot_from_before_the_placement_creates_no_empty_shard(unplaced_snapshot_cluster, tmp_path):
    cluster = unplaced_snapshot_cluster
    expected_ids = write_passages(cluster, "old")
    restart_from_snapshot(cluster, tmp_path / "snapshot", cluster.list_names("node")[3:])
    assert_shards_wait(cluster, expected_ids, "before the shard's placement")
    cluster.start_processes(*NODES)
    assert_passage_ids(cluster, expected_ids)


def test_copies_survive_a_second_placement_by_processes_with_empty_disks(unplaced_snapshot_cluster, tmp_path):
    cluster = unplaced_snapshot_cluster
    expected_ids = write_passages(cluster, "old")
    new_nodes = cluster.list_names("node")[3:]
    restart_from_snapshot(cluster, tmp_path / "snapshot", new_nodes, new_nodes)
    cluster.wait_for_state(lambda state: state["shards"][0]["searchable"], "the shard is placed again")
    cluster.start_processes(*NODES)

    def is_halted(state):
        assert not any("deleting" in cluster.read_current_log(name) for name in NODES)
        return "holds acknowledged writes" in state["shards"][0].get("blocked_reason", "")

    cluster.wait_for_state(is_halted, "the shard waits for the operator")
    cluster.kill_processes(*new_nodes)
    cluster.wait_for_state(
        lambda state: {node["name"] for node in state["nodes"] if node["alive"]} == set(NODES),
        "only the first nodes run",
    )
    cluster.run_command("nodes", "remove", *new_nodes, "--lost")
    assert_passage_ids(cluster, expected_ids)


@pytest.mark.parametrize("file_name", ["view", "keys"])
def test_node_does_not_start_without_reading_its_state_file(start_cluster, file_name):
    cluster = start_cluster(shards=1, controllers=1)
    cluster.kill_processes("node-0")
    path = cluster.get_data_directory("node-0") / file_name
    path.unlink(missing_ok=True)
    path.symlink_to(path)  # Opening it fails with ELOOP.
    result = subprocess.run(cluster.get_process("node-0")["argv"], capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert str(path) in result.stderr
    assert path.is_symlink()


@pytest.mark.parametrize("file_names", [["cluster-id"], ["cluster-id", "view", "keys"]])
def test_damaged_cluster_id_creates_no_second_cluster(start_cluster, tmp_path, file_names):
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.kill_processes("etcd-0", "controller-0")
    for file_name in file_names:
        (cluster.get_data_directory("controller-0") / file_name).write_text("damaged")
    erase_disks(cluster, ["etcd-0"])
    cluster.start_processes("etcd-0", "controller-0")
    outcome = wait_until(
        lambda: re.search(
            "etcd holds no cluster|active for cluster", cluster.read_current_log("controller-0")
        ),
        "the controller has read etcd",
    )
    assert outcome[0] == "etcd holds no cluster"

    cluster.kill_processes("etcd-0")
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.start_all()
    cluster.kill_processes("node-0")
    assert_passage_ids(cluster, expected_ids | write_passages(cluster, "new"))


def test_restore_recovers_more_shards_than_fit_in_one_transaction(start_cluster, tmp_path):
    cluster = start_cluster(shards=140, controllers=1, gateways=1, etcd_members=1)
    expected_ids = write_passages(cluster, "old")
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.kill_processes("node-0")
    cluster.start_processes("node-0")
    wait_until(
        lambda: cluster.read_current_log("node-0").count("opened with") == 140, "the replicas are open"
    )
    cluster.wait_until_verified()
    cluster.kill_processes("etcd-0", "controller-0")
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.start_processes("etcd-0", "controller-0")
    cluster.wait_until_verified()
    cluster.kill_processes("node-1")
    assert_passage_ids(cluster, expected_ids | write_passages(cluster, "new"))

"""The control plane through failures of its own processes."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest
from support.cluster import list_replicas
from support.recovery import set_argument
from support.waiting import wait_until
from support.workload import Workload


def wait_for_controller(cluster, excluded_name=None):
    state = cluster.wait_for_state(
        lambda state: state["active_controller"] not in (None, excluded_name), "a controller is active"
    )
    return state["active_controller"]


def list_epochs(cluster):
    return [shard["epoch"] for shard in cluster.client.get_cluster_state()["shards"]]


@pytest.mark.smoke
def test_standby_replaces_paused_controller_and_fails_over_node(start_cluster):
    cluster = start_cluster(etcd_members=3)
    paused_name = wait_for_controller(cluster)
    cluster.pause_processes(paused_name)
    cluster.kill_processes("node-0", "etcd-0")
    active_name = wait_for_controller(cluster, excluded_name=paused_name)
    cluster.wait_for_state(
        lambda state: all(not shard["replicas"][0]["primary"] for shard in state["shards"]),
        "node-0 is replaced",
    )
    cluster.client.load_passages([{"id": str(index), "text": "notice"} for index in range(20)])

    cluster.resume_processes(paused_name)
    wait_until(lambda: "the tenure ends" in cluster.read_log(paused_name), "the old controller steps down")
    cluster.kill_processes(active_name)
    cluster.start_processes("node-0")
    assert cluster.wait_until_verified()["passage_count"] == 20


def test_pause_of_only_controller_declares_no_node_dead(start_cluster):
    cluster = start_cluster(controllers=1, controller_argument="--failure-timeout-ms=5000")
    epochs = list_epochs(cluster)
    cluster.pause_processes("controller-0")
    time.sleep(6)
    cluster.resume_processes("controller-0")
    wait_for_controller(cluster)
    assert "has sent no heartbeat" not in cluster.read_log("controller-0")
    assert list_epochs(cluster) == epochs


def test_controller_recovers_model_and_identity_after_losing_its_directory(loaded_cluster, sample_oracle):
    loaded_cluster.kill_processes("controller-0", "controller-1")
    shutil.rmtree(loaded_cluster.get_data_directory("controller-0"))
    loaded_cluster.start_processes("controller-0")
    assert wait_for_controller(loaded_cluster) == "controller-0"
    sample_oracle.check_search(loaded_cluster.client, "notice")


def roll_back_etcd(cluster, snapshot_directory):
    cluster.kill_processes("etcd-0")
    shutil.rmtree(cluster.get_data_directory("etcd-0"))
    shutil.copytree(snapshot_directory, cluster.get_data_directory("etcd-0"))


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_restore_of_old_etcd_snapshot_loses_no_write(
    loaded_cluster, sample_passages, embedders_by_space, tmp_path, restarts_nodes
):
    cluster = loaded_cluster
    with Workload(cluster.urls, sample_passages) as workload:
        cluster.kill_processes("etcd-0")
        shutil.copytree(cluster.get_data_directory("etcd-0"), tmp_path / "snapshot")
        cluster.start_all()
        # The snapshot names node-0 as in sync, but it misses the following writes.
        cluster.kill_processes("node-0")
        workload.wait_for_progress(write_count=200)
        lost_epochs = list_epochs(cluster)
        roll_back_etcd(cluster, tmp_path / "snapshot")
        if restarts_nodes:
            cluster.kill_processes("node-1", "node-2")
        cluster.start_all()
        assert all(
            epoch > lost_epoch for epoch, lost_epoch in zip(list_epochs(cluster), lost_epochs, strict=True)
        )
        workload.wait_for_progress(write_count=50)
    workload.check_promises(embedders_by_space, 4)


def test_controller_creates_no_second_cluster_in_empty_etcd(loaded_cluster, sample_oracle):
    loaded_cluster.kill_processes("etcd-0")
    shutil.rmtree(loaded_cluster.get_data_directory("etcd-0"))
    loaded_cluster.start_processes("etcd-0")
    for name in loaded_cluster.list_names("controller"):
        wait_until(
            lambda name=name: "etcd holds no cluster" in loaded_cluster.read_log(name), f"{name} refuses"
        )
    sample_oracle.check_search(loaded_cluster.client, "notice")
    loaded_cluster.client.put_passage("a", "text")


def test_controller_with_a_blocked_decision_thread_loses_its_lease(start_cluster):
    cluster = start_cluster(shards=1, controllers=2)
    healthy_name = wait_for_controller(cluster)
    (blocked_name,) = set(cluster.list_names("controller")) - {healthy_name}
    path = cluster.get_data_directory(blocked_name) / "cluster-id"
    wait_until(path.exists, "the standby has joined")
    content = path.read_bytes()
    path.unlink()
    os.mkfifo(path)
    try:
        # Running nodes would call the other controller, which would then take over in spite of the lease.
        cluster.kill_processes(healthy_name, *cluster.list_names("node"))
        # The campaign reads this content. The next read, by the decision thread, blocks.
        path.write_bytes(content)
        pid = cluster.get_process(blocked_name)["pid"]
        wait_until(
            lambda: any(
                name.read_text() == "decisions\n" for name in Path(f"/proc/{pid}/task").glob("*/comm")
            ),
            "the standby has won the election",
        )
        cluster.start_processes(healthy_name)
        assert wait_for_controller(cluster) == healthy_name
        assert "it made no progress" in cluster.read_log(blocked_name)
    finally:
        cluster.kill_processes(blocked_name)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_state_shows_no_replica_of_a_stopped_node_as_verified(start_cluster, signal_number):
    cluster = start_cluster(shards=1, controllers=1, controller_argument="--failure-timeout-ms=10000")
    cluster.kill_processes("node-0", signal_number=signal_number)
    state = cluster.wait_for_state(lambda _: True, "the controller responds")
    states = {replica["node"]: replica["state"] for replica in list_replicas(state)}
    assert states["node-0"] in ("unverified", "unreachable")


@pytest.mark.parametrize(("failed_node", "timeout_s"), [("node-2", None), ("node-0", 9)])
def test_standby_takes_over_for_half_of_the_nodes_once_a_node_fails(start_cluster, failed_node, timeout_s):
    """Without node-0, too few nodes call the standby, and node-1 sends its heartbeats through a node."""
    cluster = start_cluster(shards=1, nodes=4, controllers=2, gateways=1, etcd_members=1)
    active_name = cluster.wait_until_verified()["active_controller"]
    (standby_name,) = set(cluster.list_names("controller")) - {active_name}
    argv = cluster.get_process(standby_name)["argv"]
    cluster.kill_processes("node-0", "node-1")
    for name in ("node-0", "node-1"):
        set_argument(cluster, name, "--controllers", argv[argv.index("--listen") + 1])
    cluster.start_processes("node-0", "node-1")
    cluster.kill_processes(failed_node)
    wait_until(
        lambda: cluster.client.send_request("PUT", "/v1/passages/a", {"text": "notice"}).status == 200,
        "a write commits",
        timeout_s,
    )
    if failed_node == "node-2":
        assert wait_for_controller(cluster, excluded_name=active_name) == standby_name


def test_controller_at_an_unlisted_address_takes_over_also_for_restarted_members(start_cluster):
    cluster = start_cluster(shards=2, controllers=2, gateways=1)
    members = cluster.list_names("node", "gateway")
    cluster.kill_processes("controller-1", *members)
    for name in members:
        set_argument(cluster, name, "--controllers", cluster.get_process("controller-0")["address"])
    cluster.start_processes(*members)
    cluster.wait_until_verified()
    cluster.start_processes("controller-1")
    address = cluster.get_process("controller-1")["address"]
    for name in members:
        path = cluster.get_data_directory(name) / "controllers"
        wait_until(lambda path=path: address.encode() in path.read_bytes(), f"{name} has stored {address}")

    cluster.kill_processes("controller-0", "node-0")
    wait_until(cluster.can_write_all_shards, "controller-1 has failed over node-0")
    cluster.kill_processes(*filter(cluster.is_running, members))
    cluster.start_processes(*members)
    assert cluster.wait_until_verified()["active_controller"] == "controller-1"

"""`driftless cluster up`, `start` and `down`."""

import os
import socket
import subprocess
from pathlib import Path

import pytest
from support.binary import BINARY, run_driftless
from support.cluster import list_replicas
from support.ports import PortRange
from support.proxy import TcpProxy
from support.recovery import set_argument


def run_failing_up(directory, *arguments):
    result = run_driftless("cluster", "up", "--directory", directory, *arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def list_pids(cluster):
    return {process["name"]: process["pid"] for process in cluster.read_manifest()["processes"]}


@pytest.mark.parametrize(
    "options",
    [
        {"nodes": 1, "shards": 1, "gateways": 1, "controllers": 1},
        {"nodes": 2, "shards": 3},
        {"nodes": 5, "shards": 2, "replicas": 1},
        {"nodes": 5, "shards": 3, "replicas": 5, "etcd_members": 2},
    ],
    ids=str,
)
def test_up_returns_when_every_gateway_gives_full_answers(start_cluster, options):
    cluster = start_cluster(**options)
    cluster.client.put_passage("a", "governing law")
    for index in range(len(cluster.urls)):
        assert cluster.get_client(index).search("law", allow_partial=False)["hits"][0]["id"] == "a"
    state = cluster.client.get_cluster_state()
    replica_count = options.get("replicas", min(3, options["nodes"]))
    assert [[replica["state"] for replica in shard["replicas"]] for shard in state["shards"]] == [
        ["verified"] * replica_count
    ] * options["shards"]
    cluster.wait_for_state(lambda state: state["passage_count"] == 1, "a heartbeat has reported the passage")


def test_processes_are_detached(start_cluster):
    for pid in list_pids(start_cluster()).values():
        assert os.getsid(pid) == pid
        assert Path(f"/proc/{pid}/fd/0").readlink() == Path("/dev/null")


def test_data_directories_are_private(start_cluster):
    cluster = start_cluster()
    assert {cluster.get_data_directory(name).stat().st_mode & 0o777 for name in cluster.list_names()} == {
        0o700
    }


def test_up_starts_only_stopped_processes(loaded_cluster, sample_oracle):
    killed_names = {"node-1", "controller-0", "controller-1", "gateway-0", "etcd-0"}
    previous_pids = list_pids(loaded_cluster)
    loaded_cluster.kill_processes(*killed_names)
    loaded_cluster.start_all()
    assert {
        name for name, pid in list_pids(loaded_cluster).items() if pid != previous_pids[name]
    } == killed_names
    sample_oracle.check_search(loaded_cluster.client, "notice")


def test_up_changes_fault_injection_of_running_cluster(start_cluster):
    cluster = start_cluster()
    fault = {"kind": "jitter", "shard": 0, "magnitude": 1e-7}
    cluster.client.inject_fault(**fault)
    cluster.options = {"disable_fault_injection": True}
    cluster.start_all()
    cluster.client.send_request("POST", "/v1/faults", fault).expect_error(403)


@pytest.mark.parametrize("can_relay", [False, True])
def test_up_waits_for_gateway_that_has_not_reached_restarted_controller(start_cluster, can_relay):
    cluster = start_cluster(controllers=1, nodes=1)
    with (
        TcpProxy(cluster.get_process("controller-0")["address"]) as controller_proxy,
        TcpProxy(cluster.get_process("node-0")["address"]) as node_proxy,
    ):
        gateway_argv = cluster.get_process("gateway-1")["argv"]
        gateway_argv[gateway_argv.index("--controllers") + 1] = controller_proxy.address
        node_argv = [*cluster.get_process("node-0")["argv"], "--advertise", node_proxy.address]
        cluster.stop_all()
        cluster.update_process("gateway-1", argv=gateway_argv)
        cluster.update_process("node-0", argv=node_argv)
        cluster.start_all()

        controller_proxy.pause()
        if not can_relay:
            node_proxy.disconnected_pid = cluster.get_process("gateway-1")["pid"]
        command = [BINARY, "cluster", "up", "--directory", cluster.directory, "--disable-fault-injection"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as up:
            has_waited = any(line.startswith("waiting: gateway-1") for line in up.stderr)
            node_proxy.disconnected_pid = None
            up.communicate()
        assert (can_relay or has_waited) and up.returncode == 0
        fault = {"kind": "jitter", "shard": 0, "magnitude": 1e-7}
        cluster.get_client(1).send_request("POST", "/v1/faults", fault).expect_error(403)


def test_up_waits_for_healthy_process_that_has_not_reached_the_controller(start_cluster):
    """Without a replica, the node delays neither a shard nor a gateway's readiness."""
    cluster = start_cluster(shards=1, replicas=1, nodes=2, controllers=1)
    (replica,) = list_replicas(cluster.client.get_cluster_state())
    (name,) = set(cluster.list_names("node")) - {replica["node"]}
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        proxy.pause()
        cluster.kill_processes(name, "controller-0")
        set_argument(cluster, name, "--controllers", proxy.address)
        command = [BINARY, "cluster", "up", "--directory", cluster.directory]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as up:
            has_waited = any(f"{name} has not reached the active controller" in line for line in up.stderr)
            proxy.resume()
            up.communicate()
        assert has_waited and up.returncode == 0
        assert all(node["alive"] for node in cluster.client.get_cluster_state()["nodes"])
        cluster.start_all()  # Tells the fixture that the killed processes run again.


def test_down_stops_paused_process(start_cluster):
    cluster = start_cluster()
    cluster.pause_processes("node-0")
    cluster.stop_all()
    assert not any(map(cluster.is_running, cluster.list_names()))


def test_recycled_pid_is_neither_signalled_nor_mistaken_for_running(start_cluster):
    cluster = start_cluster()
    cluster.kill_processes("node-0", "node-1")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        cluster.update_process("node-0", pid=unrelated.pid)
        cluster.update_process("node-1", pid=unrelated.pid)
        cluster.start_processes("node-0")
        assert cluster.is_running("node-0")
        cluster.stop_all()
        assert unrelated.poll() is None


def test_port_in_use_is_reported_before_anything_starts(tmp_path):
    ports = PortRange()
    with socket.create_server(("127.0.0.1", ports.base_port + 5)):
        message = run_failing_up(tmp_path, "--base-port", ports.base_port)
    ports.release()
    assert f"port {ports.base_port + 5}" in message and "--base-port" in message
    assert not (tmp_path / "cluster.json").exists()


def test_failed_start_shows_log_and_leaves_no_process(tmp_path):
    ports = PortRange()
    arguments = ["--base-port", ports.base_port, "--etcd-members", 1]
    message = run_failing_up(tmp_path, *arguments, "--node-argument=--no-such-flag")
    assert "has exited" in message and "--no-such-flag" in message
    for offset in range(16):
        socket.create_server(("127.0.0.1", ports.base_port + offset)).close()
    try:
        run_driftless("cluster", "up", "--directory", tmp_path, "--node-argument", "")
    finally:
        run_driftless("cluster", "down", "--directory", tmp_path)
    ports.release()


@pytest.mark.parametrize(
    "clearing_arguments", [["--gateway-argument="], ["--node-argument=", "--gateway-argument="]]
)
def test_empty_value_after_equals_sign_clears_role_arguments(tmp_path, clearing_arguments):
    ports = PortRange()
    arguments = ["--base-port", ports.base_port, "--etcd-members", 1, "--nodes", 1, "--shards", 1]
    run_failing_up(tmp_path, *arguments, "--gateway-argument=--no-such-flag")
    try:
        run_driftless("cluster", "up", "--directory", tmp_path, *clearing_arguments)
    finally:
        run_driftless("cluster", "down", "--directory", tmp_path)
    ports.release()
    assert "--no-such-flag" not in (tmp_path / "cluster.json").read_text()


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["--nodes", 2, "--replicas", 3], "--replicas is 3"),
        (["--shards", 0], "--shards"),
        (["--base-port", 65530], "65535"),
        (["--model", "missing.model"], "missing.model"),
    ],
)
def test_up_rejects_bad_option(tmp_path, arguments, expected_text):
    assert expected_text in run_failing_up(tmp_path, *arguments)


@pytest.mark.parametrize(
    ("flag", "value"),
    [
        ("--name", "a/b"),
        ("--controllers", "http://127.0.0.1:1"),
        ("--advertise", "no-port"),
        ("--advertise", "0.0.0.0:1"),
    ],
)
def test_server_rejects_bad_name_or_address(tmp_path, flag, value):
    ports = PortRange()
    options = {"--name": "a", "--listen": "127.0.0.1:0", "--controllers": f"127.0.0.1:{ports.base_port}"} | {
        flag: value
    }
    arguments = [f"{name}={text}" for name, text in options.items()]
    result = run_driftless("node", "--data-directory", tmp_path, *arguments, check=False, timeout_s=120)
    ports.release()
    assert result.returncode == 1 and flag in result.stderr and value in result.stderr


def test_resume_rejects_other_shard_count_and_model(start_cluster, other_model_path):
    cluster = start_cluster()
    assert "--shards is 5" in run_failing_up(cluster.directory, "--shards", 5)
    assert "space upgrade" in run_failing_up(cluster.directory, "--model", other_model_path)
    assert all(map(cluster.is_running, cluster.list_names()))


def test_commands_name_missing_cluster_and_process(start_cluster, tmp_path):
    result = run_driftless("cluster", "down", "--directory", tmp_path / "none", check=False)
    assert result.returncode == 1 and "cluster.json" in result.stderr
    result = run_driftless(
        "cluster", "start", "--directory", start_cluster().directory, "node-9", check=False
    )
    assert result.returncode == 1 and "node-9" in result.stderr

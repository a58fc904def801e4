"""Nodes that have lost their links to the controller send their heartbeats through other nodes."""

import signal
import time

import pytest
from support.binary import get_model_space
from support.proxy import TcpProxy
from support.recovery import assert_passage_ids, set_argument, write_passages
from support.waiting import wait_until


def restart_with_controller_address(cluster, names, address):
    cluster.kill_processes(*names)
    for name in names:
        set_argument(cluster, name, "--controllers", address)
    cluster.start_processes(*names)


def wait_for_log_message(cluster, names, message):
    wait_until(
        lambda: all(message in cluster.read_current_log(name) for name in names), f"{names} log {message!r}"
    )


def test_majority_without_controller_links_follows_upgrade_and_failover(start_cluster, other_model_path):
    cluster = start_cluster(shards=3, controllers=1, gateways=1, etcd_members=1)
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        restart_with_controller_address(cluster, ["node-0", "node-1"], proxy.address)
        cluster.wait_until_verified()
        expected_ids = write_passages(cluster, "old")
        proxy.pause()
        wait_for_log_message(cluster, ["node-0", "node-1"], "only through")
        cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
        cluster.wait_until_verified()
        cluster.kill_processes("node-0")
        expected_ids |= write_passages(cluster, "new")
        cluster.start_processes("node-0")
        assert cluster.wait_until_verified()["space"] == get_model_space(other_model_path)
        assert_passage_ids(cluster, expected_ids)

        log_offset = len(cluster.read_log("node-1"))
        proxy.resume()
        wait_until(
            lambda: f"controller is {proxy.address}" in cluster.read_log("node-1")[log_offset:],
            "node-1 uses its own link again",
        )


@pytest.mark.parametrize("node_count", [3, 4])
def test_relayed_nodes_count_toward_a_takeover(start_cluster, node_count):
    cluster = start_cluster(shards=1, nodes=node_count, controllers=2, gateways=1, etcd_members=1)
    cluster.kill_processes("controller-1")
    relayed_names = ["node-0", "node-1"]
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        standby_address = cluster.get_process("controller-1")["address"]
        restart_with_controller_address(cluster, relayed_names, f"{proxy.address},{standby_address}")
        wait_for_log_message(cluster, relayed_names, f"controller is {proxy.address}")
        proxy.is_disconnected = True
        wait_for_log_message(cluster, relayed_names, "only through")
        if node_count == 4:
            cluster.kill_processes("node-3")
        cluster.start_processes("controller-1")
        cluster.wait_for_state(lambda state: state["active_controller"] == "controller-1", "a takeover")


def test_relayed_nodes_do_not_count_for_a_standby_that_answers_after_the_timeout(start_cluster):
    cluster = start_cluster(shards=1, controllers=2, gateways=1, etcd_members=1)
    cluster.kill_processes("controller-1")
    relayed_names = ["node-0", "node-1"]
    with (
        TcpProxy(cluster.get_process("controller-0")["address"]) as active_proxy,
        TcpProxy(cluster.get_process("controller-1")["address"]) as standby_proxy,
    ):
        addresses = f"{active_proxy.address},{standby_proxy.address}"
        restart_with_controller_address(cluster, relayed_names, addresses)
        wait_for_log_message(cluster, relayed_names, f"controller is {active_proxy.address}")
        active_proxy.is_disconnected = True
        wait_for_log_message(cluster, relayed_names, "only through")
        standby_proxy.on_request = lambda _: time.sleep(1.2)  # The heartbeat timeout is 1 s.
        cluster.start_processes("controller-1")
        time.sleep(10)  # For the handshake, and the 3 s of probes that cause a takeover.
        state = cluster.wait_for_state(lambda state: state["active_controller"], "an active controller")
        assert state["active_controller"] == "controller-0"


@pytest.mark.parametrize("is_from_release", [False, True])
def test_node_that_was_pointed_at_other_controllers_uses_no_relay(start_cluster, is_from_release):
    cluster = start_cluster(shards=1, controllers=1, gateways=1, etcd_members=1)
    wait_until((cluster.directory / "node-0/controllers").exists, "node-0 has stored its --controllers")
    if is_from_release:
        (cluster.directory / "node-0/controllers").unlink()
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        proxy.is_disconnected = True
        restart_with_controller_address(cluster, ["node-0"], proxy.address)
        wait_until(lambda: "heartbeat to controller" in cluster.read_current_log("node-0"), "3 s of failures")
        time.sleep(3)  # A node would use a relay after 4 s.
        assert "the active controller is" not in cluster.read_current_log("node-0")


@pytest.mark.parametrize("is_from_release", [False, True])
def test_gateway_that_was_pointed_at_other_controllers_uses_no_relay(start_cluster, is_from_release):
    cluster = start_cluster(shards=1, controllers=1, gateways=2, etcd_members=1)
    write_passages(cluster, "old")
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        proxy.is_disconnected = True
        cluster.kill_processes("gateway-1", signal_number=signal.SIGTERM)  # Stores its routes.
        if is_from_release:
            (cluster.directory / "gateway-1/controllers").unlink()
        set_argument(cluster, "gateway-1", "--controllers", proxy.address)
        cluster.start_processes("gateway-1")
        wait_for_log_message(cluster, ["gateway-1"], "using the stored routes")
        time.sleep(2)  # A gateway would use a relay at once.
        assert "the active controller is" not in cluster.read_current_log("gateway-1")

"""Nodes that have lost their links to the controller send their heartbeats through other nodes."""

import time

from support.binary import get_model_space
from support.proxy import TcpProxy
from support.recovery import assert_passage_ids, set_argument, write_passages
from support.waiting import wait_until


def restart_with_controller_address(cluster, names, address):
    cluster.kill_processes(*names)
    for name in names:
        set_argument(cluster, name, "--controllers", address)
    cluster.start_processes(*names)


def test_majority_without_controller_links_follows_upgrade_and_failover(start_cluster, other_model_path):
    cluster = start_cluster(shards=3, controllers=1, gateways=1, etcd_members=1)
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        restart_with_controller_address(cluster, ["node-0", "node-1"], proxy.address)
        cluster.wait_until_verified()
        expected_ids = write_passages(cluster, "old")
        proxy.pause()
        wait_until(
            lambda: all("only through" in cluster.read_current_log(name) for name in ("node-0", "node-1")),
            "both nodes use a relay",
        )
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


def test_node_that_was_pointed_at_other_controllers_uses_no_relay(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1, etcd_members=1)
    wait_until((cluster.directory / "node-0/controllers").exists, "node-0 has stored its --controllers")
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        proxy.is_disconnected = True
        restart_with_controller_address(cluster, ["node-0"], proxy.address)
        wait_until(lambda: "heartbeat to controller" in cluster.read_current_log("node-0"), "3 s of failures")
        time.sleep(3)  # A node would use a relay after 4 s.
        assert "the active controller is" not in cluster.read_current_log("node-0")

"""A majority of a shard's nodes resumes after a pause, and no active controller answers it."""

import contextlib
import time

from support.proxy import TcpProxy
from support.recovery import (
    NODES,
    SPARE_NODE,
    assert_passage_ids,
    set_argument,
    start_cluster_with_spare,
    wait_for_blocked_shards,
    write_passages,
)
from support.waiting import wait_until


def test_deposed_controller_does_not_confirm_a_majority_that_was_declared_lost(start_cluster):
    cluster = start_cluster_with_spare(start_cluster, shards=1, controllers=2)
    with contextlib.ExitStack() as stack:
        cluster.kill_processes("controller-1", *NODES[1:])
        proxies = []
        for name in NODES[1:]:
            proxies.append(
                stack.enter_context(TcpProxy(f"127.0.0.1:{cluster.get_process(name)['ports'][0]}"))
            )
            set_argument(cluster, name, "--advertise", proxies[-1].address)
        cluster.start_processes(*NODES[1:])
        cluster.wait_until_verified()
        write_passages(cluster, "old")
        cluster.wait_until_verified()

        cluster.pause_processes("controller-0", "gateway-1", *NODES[1:])
        for proxy in proxies:
            proxy.is_disconnected = True
        cluster.start_processes("controller-1")
        wait_for_blocked_shards(cluster, "unblock_command", "node-1 node-2 --lost")
        cluster.run_command("nodes", "remove", *NODES[1:], "--lost")
        cluster.start_processes(SPARE_NODE)
        wait_until(cluster.can_write_all_shards, "the spare node has a replica")
        cluster.client.delete_passage("old0")

        cluster.kill_processes("controller-1", "node-0", SPARE_NODE)
        cluster.pause_processes("etcd-0")
        for proxy in proxies:
            proxy.is_disconnected = False
        cluster.resume_processes("gateway-1", *NODES[1:])
        time.sleep(0.5)  # The nodes' next heartbeats wait in the sockets of controller-0.
        cluster.resume_processes("controller-0")
        wait_until(lambda: "the tenure ends" in cluster.read_current_log("controller-0"), "the tenure ends")
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            cluster.get_client(1).send_request("GET", "/v1/passages/old0").expect_error(503)
            time.sleep(0.1)
        cluster.resume_processes("etcd-0")


def test_separate_pauses_of_a_bare_majority_need_no_controller(start_cluster):
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    cluster.wait_until_verified()
    cluster.kill_processes("controller-0", "node-0")
    for name in NODES[1:]:
        time.sleep(5)  # Separates the pauses. A read in between would hide the fault.
        cluster.pause_processes(name)
        time.sleep(2)
        cluster.resume_processes(name)
    assert_passage_ids(cluster, expected_ids)

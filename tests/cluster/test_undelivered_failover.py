"""Writes continue if only the gateways learn of a failover."""

import time

import pytest
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until

FAILURE_TIMEOUT_S = 8


@pytest.mark.parametrize("has_controller", [True, False])
def test_previous_primary_takes_writes_until_its_successor_learns_of_its_role(start_cluster, has_controller):
    timeout_argument = f"--failure-timeout-ms={FAILURE_TIMEOUT_S * 1000}"
    cluster = start_cluster(
        shards=1, gateways=1, controllers=1, etcd_members=1, controller_argument=timeout_argument
    )

    def get_primary():
        replicas = cluster.client.get_cluster_state()["shards"][0]["replicas"]
        return next((replica["node"] for replica in replicas if replica["primary"]), None)

    argv = cluster.get_process("controller-0")["argv"]
    controller_address = argv[argv.index("--listen") + 1]
    with TcpProxy(controller_address) as primary_link, TcpProxy(controller_address) as secondary_link:
        cluster.kill_processes(*cluster.list_names("node"))
        for name in cluster.list_names("node"):
            link = primary_link if name == "node-0" else secondary_link
            set_argument(cluster, name, "--controllers", link.address)
        cluster.start_processes(*cluster.list_names("node"))
        cluster.client.put_passage("a", "first")
        cluster.wait_until_verified()
        wait_until(lambda: get_primary() == "node-0", "node-0 is the primary")
        cluster.client.put_passage("a", "second")

        # The secondaries still count as alive when the primary is declared dead.
        primary_link.is_disconnected = True
        time.sleep(2)  # After 4 s, the secondaries would relay the heartbeats of the primary.
        secondary_link.is_disconnected = True
        wait_until(lambda: get_primary() != "node-0", "the controller has chosen a successor")
        time.sleep(1)  # The gateway gets the route with its next heartbeat.
        if not has_controller:
            cluster.kill_processes("controller-0")
        cluster.client.put_passage("a", "third")

        secondary_link.is_disconnected = False
        cluster.kill_processes("node-0")
        if not has_controller:
            cluster.start_processes("controller-0")
        put_request = ("PUT", "/v1/passages/b", {"text": "notice"})
        wait_until(lambda: cluster.client.send_request(*put_request).status == 200, "the failover has ended")
        assert cluster.client.get_passage("a")["text"] == "third"

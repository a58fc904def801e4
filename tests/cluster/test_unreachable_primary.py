"""The primary role leaves a node that no gateway can reach, although its other links work."""

from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until


def test_primary_that_no_gateway_reaches_is_replaced_until_its_link_returns(start_cluster):
    cluster = start_cluster(shards=1, replicas=3, nodes=3, gateways=1, etcd_members=1)
    put_request = ("PUT", "/v1/passages/a", {"text": "notice"})

    def get_primary():
        replicas = cluster.client.get_cluster_state()["shards"][0]["replicas"]
        return next((replica["node"] for replica in replicas if replica["primary"]), None)

    with TcpProxy(cluster.client.get_cluster_state()["nodes"][0]["address"]) as proxy:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        wait_until(lambda: get_primary() == "node-0", "node-0 is the primary")
        proxy.disconnected_pid = cluster.get_process("gateway-0")["pid"]
        wait_until(lambda: cluster.client.send_request(*put_request).status == 200, "a write commits")
        proxy.disconnected_pid = None
        wait_until(lambda: get_primary() == "node-0", "node-0 is the primary again")
        assert cluster.client.get_passage("a")["text"] == "notice"

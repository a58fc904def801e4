"""The status and the metrics show a shard that commits nothing, although its nodes send heartbeats."""

from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until


def test_timed_out_write_is_reported_until_the_next_commit(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, etcd_members=1)
    put_request = ("PUT", "/v1/passages/a", {"text": "notice"})

    def read_metrics():
        return cluster.client.send_request("GET", "/metrics").body.decode().splitlines()

    with TcpProxy(cluster.client.get_cluster_state()["nodes"][0]["address"]) as proxy:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        proxy.pause()
        cluster.client.send_request(*put_request).expect_error(503)
        assert "driftless_gateway_unwritable_shards 1" in read_metrics()
        assert "did not acknowledge the write" in cluster.run_command("status").stdout
        proxy.resume()
        wait_until(lambda: cluster.client.send_request(*put_request).status == 200, "a write commits")
        assert "driftless_gateway_unwritable_shards 0" in read_metrics()
        assert "write_failure" not in cluster.client.get_cluster_state()["shards"][0]

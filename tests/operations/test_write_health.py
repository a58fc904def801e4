"""The status and the metrics show each state that refuses writes or needs an operator."""

import contextlib
import re
import socket
from urllib.parse import urlsplit

import pytest
from support.metrics import read_node_metric
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until

PUT_REQUEST = ("PUT", "/v1/passages/a", {"text": "notice"})


def read_metrics(cluster):
    return cluster.client.send_request("GET", "/metrics").body.decode().splitlines()


@pytest.fixture
def proxied_cluster(start_cluster):
    """Yields a cluster, and the paused proxy between its gateway and its node."""
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, etcd_members=1)
    with TcpProxy(cluster.client.get_cluster_state()["nodes"][0]["address"]) as proxy:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        proxy.pause()
        yield cluster, proxy
        proxy.resume()


def test_timed_out_write_is_reported_until_the_next_commit(proxied_cluster):
    cluster, proxy = proxied_cluster
    cluster.client.send_request(*PUT_REQUEST).expect_error(503)
    assert "driftless_gateway_unwritable_shards 1" in read_metrics(cluster)
    assert "did not acknowledge the write" in cluster.run_command("status").stdout
    proxy.resume()
    wait_until(lambda: cluster.client.send_request("GET", "/v1/passages/b").status == 404, "a read succeeds")
    assert "driftless_gateway_unwritable_shards 1" in read_metrics(cluster)
    wait_until(lambda: cluster.client.send_request(*PUT_REQUEST).status == 200, "a write commits")
    assert "driftless_gateway_unwritable_shards 0" in read_metrics(cluster)
    assert "write_failure" not in cluster.client.get_cluster_state()["shards"][0]


def test_document_write_that_times_out_in_its_read_is_reported(proxied_cluster):
    cluster, proxy = proxied_cluster
    cluster.client.send_request("POST", "/v1/documents", {"id": "lease", "text": "Rent."}).expect_error(503)
    assert "driftless_gateway_unwritable_shards 1" in read_metrics(cluster)
    assert "no replica answered a read" in cluster.run_command("status").stdout
    proxy.resume()
    wait_until(lambda: cluster.client.send_request("GET", "/v1/passages/b").status == 404, "a read succeeds")
    assert "driftless_gateway_unwritable_shards 0" in read_metrics(cluster)


def test_write_whose_client_gives_up_is_reported(proxied_cluster):
    cluster, _ = proxied_cluster
    url = urlsplit(cluster.urls[0])
    with socket.create_connection((url.hostname, url.port), timeout=4) as connection:
        connection.sendall(
            f"DELETE /v1/passages/a HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 0\r\n\r\n".encode()
        )
        with contextlib.suppress(TimeoutError):
            connection.recv(1)
    wait_until(
        lambda: "driftless_gateway_unwritable_shards 1" in read_metrics(cluster), "the shard is marked"
    )


def test_dead_etcd_member_is_reported_without_zones(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, etcd_members=3)
    assert "etcd members  3\n" in cluster.run_command("status").stdout
    cluster.kill_processes("etcd-2")
    wait_until(
        lambda: re.search(r"etcd members  3; \S+ is dead\n", cluster.run_command("status").stdout),
        "the status names the member",
    )
    wait_until(
        lambda: read_node_metric(cluster, "controller-0", "driftless_cluster_dead_etcd_members") == 1,
        "the gauge counts the member",
    )


def test_invalid_search_does_not_count_toward_the_critical_alert(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, etcd_members=1)
    cluster.client.put_passage("dated", "The rent is due.", {"year": "2024"})
    search = {"query": "rent", "filter": {"year": {"gte": 2020}}, "timeout_ms": 30_000}
    cluster.client.send_request("POST", "/v1/search", search).expect_error(400)
    assert {'driftless_searches_total{outcome="failed"} 0', "driftless_searches_invalid_total 1"} <= set(
        read_metrics(cluster)
    )

"""A connection that leads to the wrong process, or to none, is replaced. That of a slow client is kept."""

import contextlib
import http.client
import json
import socket
import time
from urllib.parse import urlsplit

import pytest
from support.proxy import TcpProxy
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(gateways=1, controllers=1)


@pytest.fixture
def node_proxies(cluster):
    """The proxy that each node advertises. The nodes are stopped."""
    names = cluster.list_names("node")
    cluster.kill_processes(*names)
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(TcpProxy(cluster.get_process(name)["address"])) for name in names]
        for name, proxy in zip(names, proxies, strict=True):
            cluster.update_process(
                name, argv=[*cluster.get_process(name)["argv"], "--advertise", proxy.address]
            )
        yield proxies


def test_connection_to_another_node_is_replaced(cluster, node_proxies):
    targets = [proxy.target for proxy in node_proxies]
    for index, proxy in enumerate(node_proxies):
        proxy.target = targets[index - 1]
    cluster.start_processes(*cluster.list_names("node"))
    assert not cluster.can_write_all_shards()

    for proxy, target in zip(node_proxies, targets, strict=True):
        proxy.target = target
    wait_until(cluster.can_write_all_shards, "all shards take writes", timeout_s=60)


def test_silent_connection_is_replaced(cluster, node_proxies):
    cluster.start_processes(*cluster.list_names("node"))
    cluster.wait_until_verified()
    assert cluster.can_write_all_shards()

    for proxy in node_proxies:
        proxy.silence_connections()
    wait_until(cluster.can_write_all_shards, "all shards take writes", timeout_s=60)
    cluster.wait_until_verified()


def test_client_may_pause_while_it_receives_a_response(cluster):
    cluster.client.load_passages([{"id": f"p{index}", "text": "Rent. " * 5000} for index in range(100)])
    with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.sock.connect((connection.host, connection.port))
        connection.request("POST", "/v1/list", json.dumps({"limit": 100}))
        response = connection.getresponse()
        time.sleep(15)  # RPC connections are reset after 10 s without progress.
        assert len(json.load(response)["passages"]) == 100

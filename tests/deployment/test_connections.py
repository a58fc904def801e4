"""A connection that leads to the wrong process, or to none, is replaced."""

import contextlib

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

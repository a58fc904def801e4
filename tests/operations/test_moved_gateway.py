"""A gateway that keeps its data directory, and gets the controllers of another cluster."""

import signal

import pytest
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.secured import SecuredCluster
from support.waiting import wait_until


def get_controller_address(cluster):
    return f"127.0.0.1:{cluster.get_process('controller-0')['ports'][0]}"


def restart_gateway(cluster, controller_addresses):
    cluster.kill_processes("gateway-1", signal_number=signal.SIGTERM)
    set_argument(cluster, "gateway-1", "--controllers", controller_addresses)
    cluster.start_processes("gateway-1")


def assert_gateway_refuses(cluster):
    wait_until(lambda: "stored routes" in cluster.read_current_log("gateway-1"), "gateway-1 has routes")
    for method in ("GET", "DELETE"):
        response = cluster.get_client(1).send_request(method, "/v1/passages/a")
        assert "another cluster" in response.expect_error(503)


@pytest.mark.parametrize("options", [{"insecure": True}, {}], ids=["plain", "other_authority"])
def test_gateway_remembers_that_an_address_belongs_to_another_cluster(start_cluster, options):
    old_cluster, new_cluster = (start_cluster(shards=1, controllers=1, **options) for _ in range(2))
    with TcpProxy(get_controller_address(old_cluster)) as proxy:
        restart_gateway(old_cluster, proxy.address)
        old_cluster.wait_until_verified()
        old_target, proxy.target = proxy.target, tuple(get_controller_address(new_cluster).split(":"))
        restart_gateway(old_cluster, proxy.address)
        assert_gateway_refuses(old_cluster)

        new_cluster.kill_processes("controller-0")
        restart_gateway(old_cluster, proxy.address)
        assert_gateway_refuses(old_cluster)

        proxy.target = old_target
        old_cluster.wait_for_full_answers()


def test_gateway_without_a_controller_serves_only_if_it_keeps_a_known_address(start_cluster):
    old_cluster, new_cluster = (start_cluster(shards=1, controllers=1) for _ in range(2))
    old_address, new_address = map(get_controller_address, (old_cluster, new_cluster))
    for cluster in (old_cluster, new_cluster):
        cluster.kill_processes("controller-0")
    restart_gateway(old_cluster, new_address)
    assert_gateway_refuses(old_cluster)
    restart_gateway(old_cluster, f"{new_address},{old_address}")
    old_cluster.wait_for_full_answers()


def test_moved_gateway_refuses_a_member_certificate(start_cluster):
    secured = SecuredCluster(cluster := start_cluster(tls=True, shards=1, controllers=1))
    restart_gateway(cluster, get_controller_address(start_cluster(shards=1, controllers=1)))
    wait_until(lambda: "stored routes" in cluster.read_current_log("gateway-1"), "gateway-1 has routes")
    member = secured.connect_as_member(cluster.get_process("gateway-1")["ports"][0])
    for method in ("GET", "DELETE"):
        assert "another cluster" in member.send_request(method, "/v1/passages/a").expect_error(503)

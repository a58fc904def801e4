"""Splits, moves and requests that stall."""

import pytest
from known_bugs.conditions import holds_within
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.walls import create_key

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 214: a read of 200 walls has 3 s")
def test_key_is_revoked_with_large_walls_and_a_slow_link_to_etcd(start_small_cluster):
    cluster = start_small_cluster(insecure=True)
    cluster.client.declare_field("matter")
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    create_key(admin, "bob")
    users = [f"user:00u{index:020}" for index in range(8000)]
    for index in range(40):
        wall = {"name": f"wall-{index}", "filter": {"matter": f"m{index}"}, "deny": users}
        admin.send_request("POST", "/v1/walls", encode_json_lines([wall])).expect_json()
    with TcpProxy(cluster.get_process("etcd-0")["address"]) as proxy:
        proxy.response_bytes_per_s = 3_000_000
        cluster.kill_processes("controller-0")
        set_argument(cluster, "controller-0", "--etcd", f"http://{proxy.address}")
        cluster.start_processes("controller-0")
        assert holds_within(lambda: admin.send_request("DELETE", "/v1/keys/bob").status == 200, 25)

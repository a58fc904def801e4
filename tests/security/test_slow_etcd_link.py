"""A controller loads large walls over a slow link to etcd."""

from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until
from support.walls import create_key


def test_key_is_revoked_with_large_walls_and_a_slow_link_to_etcd(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, insecure=True)
    cluster.client.declare_field("matter")
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    create_key(admin, "bob")
    users = [f"user:00u{index:020}" for index in range(8000)]
    walls = [
        {"name": f"wall-{index}", "filter": {"matter": f"m{index}"}, "deny": users} for index in range(40)
    ]
    admin.send_request("POST", "/v1/walls", encode_json_lines(walls)).expect_json()
    with TcpProxy(cluster.get_process("etcd-0")["address"]) as proxy:
        proxy.response_bytes_per_s = 3_000_000
        cluster.kill_processes("controller-0")
        set_argument(cluster, "controller-0", "--etcd", f"http://{proxy.address}")
        cluster.start_processes("controller-0")
        wait_until(lambda: admin.send_request("DELETE", "/v1/keys/bob").status == 200, "the key is revoked")

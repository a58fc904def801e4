"""A change of a wall that has failed never undoes a later one."""

import base64

from support.client import Client
from support.proxy import TcpProxy
from support.waiting import wait_until
from support.walls import create_admin_and_lawyer, list_found_ids, put_wall

WALL = {"filter": {"matter": "closed"}, "deny": ["key:ann"]}
ENCODED_WALL_KEY = base64.b64encode(b"/driftless/keys-walls/w")


def test_repeated_definition_invalidates_the_transaction_of_a_failed_deletion(start_cluster):
    cluster = start_cluster(insecure=True, controllers=1, etcd_members=1)
    etcd_address = cluster.get_process("etcd-0")["address"]
    with TcpProxy(etcd_address) as proxy:
        argv = [
            text.replace(etcd_address, proxy.address) for text in cluster.get_process("controller-0")["argv"]
        ]
        cluster.kill_processes("controller-0")
        cluster.update_process("controller-0", argv=argv)
        cluster.start_processes("controller-0")
        cluster.wait_until_verified()
        admin, lawyer = create_admin_and_lawyer(cluster)
        put_wall(admin, "w", WALL["filter"], deny=WALL["deny"])
        transactions = []

        def intercept_transaction(data):
            if ENCODED_WALL_KEY in data:
                transactions.append(data[data.index(b"{") :])
                raise ConnectionResetError

        proxy.on_request = intercept_transaction
        admin.send_request("DELETE", "/v1/walls/w").expect_error(503)
        proxy.on_request = lambda data: None
        wait_until(lambda: admin.send_request("PUT", "/v1/walls/w", WALL).status == 200, "the wall is stored")
        etcd = Client(f"http://{etcd_address}")
        assert not etcd.send_request("POST", "/v3/kv/txn", transactions[-1]).expect_json().get("succeeded")
        assert list_found_ids(lawyer) == {"open"}

"""Changes of walls, keys and declarations use nothing that release 0.3.0 would refuse or misread."""

import threading
from concurrent.futures import ThreadPoolExecutor

from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.releases import replace_processes, start_previous_cluster
from support.walls import create_key

OPTIONS = {"shards": 1, "replicas": 1, "nodes": 1, "controllers": 1, "insecure": True}


def test_keyed_commands_apply_and_cannot_be_cancelled(start_cluster, monkeypatch):
    cluster = start_previous_cluster(start_cluster, monkeypatch, **OPTIONS)
    replace_processes(cluster, names=["gateway-0"])
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    walls = [{"name": name, "filter": {"matter": name}, "deny": ["key:ann"]} for name in "ab"]
    for request in (
        ("PUT", "/v1/schema/matter", {"type": "keyword"}),
        ("POST", "/v1/walls", encode_json_lines(walls)),
        ("DELETE", "/v1/walls/a", None),
    ):
        cancellation = admin.send_request(*request, {"Idempotency-Key": "first", "Cancel-Request": "true"})
        assert "finalized" in cancellation.expect_error(400)
        admin.send_request(*request, {"Idempotency-Key": "first"}).expect_json()
    assert [wall["name"] for wall in admin.send_request("GET", "/v1/walls").expect_json()["walls"]] == ["b"]


def test_revocation_sends_no_fence_for_a_pending_declaration(start_cluster, monkeypatch):
    """After a fence, a gateway of 0.3.0 may commit a declaration that it reports as refused."""
    cluster = start_previous_cluster(start_cluster, monkeypatch, **OPTIONS)
    replace_processes(cluster, names=["gateway-1"])
    with TcpProxy(cluster.get_process("node-0")["address"]) as proxy, ThreadPoolExecutor() as executor:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        cluster.wait_for_full_answers()
        secret = create_admin_key(cluster.client, "root")
        admin = connect(cluster, secret, gateway_index=1)
        create_key(admin, "bob")
        messages, is_pending, is_released = [], threading.Event(), threading.Event()

        # The first message stores the pending declaration, and the second copies it. A fence would repeat it.
        def delay_copy(data):
            if b"pending_fee" in data:
                messages.append(data)
                if len(messages) == 2:
                    is_pending.set()
                    is_released.wait()

        proxy.on_request = delay_copy
        try:
            declaration = ("PUT", "/v1/schema/pending_fee", {"type": "number"})
            executor.submit(connect(cluster, secret).send_request, *declaration)
            assert is_pending.wait(60)
            admin.send_request("DELETE", "/v1/keys/bob").expect_json()
            assert len(messages) == 2
        finally:
            is_released.set()

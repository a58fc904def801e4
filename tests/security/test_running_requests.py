"""A change of the API keys also holds for the requests that are in progress."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key, wait_for_access_status
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.secured import SecuredCluster
from support.waiting import wait_until

LINE_COUNT = 100_000
WALLED_KEY = {"name": "ann", "role": "read", "deny": {"client": "acme"}}


def send_bulk_around_change(cluster, writer, observer, change_keys):
    """Put the passage "last", without metadata, at the end of a bulk request during which change_keys runs."""
    lines = [{"id": f"p{index}", "text": "A confidential clause."} for index in range(LINE_COUNT)]
    with ThreadPoolExecutor() as executor:
        bulk = executor.submit(
            writer.send_request,
            "POST",
            "/v1/bulk",
            encode_json_lines([*lines, {"id": "last", "text": "late"}]),
        )
        wait_until(lambda: observer.get_passage("p0"), "the bulk request has begun", interval_s=0.001)
        cluster.pause_processes("gateway-1")
        try:
            outcome = change_keys()
        finally:
            cluster.resume_processes("gateway-1")
    return outcome, bulk.result()


@pytest.mark.parametrize("has_key", [True, False], ids=["revocation", "first_key"])
def test_running_request_writes_nothing_after_its_caller_lost_access(start_cluster, has_key):
    cluster = start_cluster(shards=1)
    admin = connect(cluster, create_admin_key(cluster.client, "root") if has_key else None)
    writer = connect(cluster, create_admin_key(admin, "former") if has_key else None, gateway_index=1)

    def end_access():
        client = admin if has_key else connect(cluster, create_admin_key(admin, "root"))
        if has_key:
            client.send_request("DELETE", "/v1/keys/former").expect_json()
        return client, client.count_passages()

    (client, expected_count), response = send_bulk_around_change(cluster, writer, admin, end_access)
    assert client.count_passages() == expected_count
    assert client.get_passage("last") or "in whole or in part" in response.expect_error(503)


def test_running_bulk_request_keeps_a_new_wall(start_cluster):
    cluster = start_cluster(shards=1)
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)

    def create_wall():
        admin.put_passage("last", "hidden", {"client": "acme"})
        return connect(cluster, admin.send_request("POST", "/v1/keys", WALLED_KEY).expect_json()["secret"])

    walled, _ = send_bulk_around_change(
        cluster, connect(cluster, secret, gateway_index=1), admin, create_wall
    )
    assert not walled.get_passage("last")


def test_put_with_a_member_certificate_keeps_a_wall_that_its_gateway_missed(start_cluster):
    secured = SecuredCluster(cluster := start_cluster(tls=True, controllers=1))
    secured.admin.put_passage("a", "hidden", {"client": "acme"})
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        cluster.kill_processes("gateway-1")
        set_argument(cluster, "gateway-1", "--controllers", proxy.address)
        set_argument(cluster, "gateway-1", "--advertise", cluster.get_process("node-0")["address"])
        cluster.start_processes("gateway-1")
        member = secured.connect_as_member(cluster.get_process("gateway-1")["ports"][0])
        wait_for_access_status(member, 200)
        wait_until(
            lambda: member.send_request("PUT", "/v1/passages/b", {"text": "notice"}).status == 200,
            "a put succeeds",
        )
        proxy.pause()
        cluster.pause_processes("gateway-1")
        walled = secured.connect(
            secured.admin.send_request("POST", "/v1/keys", WALLED_KEY).expect_json()["secret"]
        )
        cluster.resume_processes("gateway-1")
        member.send_request("PUT", "/v1/passages/a", {"text": "exposed"}).expect_error(409, 503)
        assert not walled.get_passage("a")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a lease, the walls are unknown")
def test_member_certificate_can_put_without_a_lease(start_cluster):
    secured = SecuredCluster(cluster := start_cluster(tls=True, controllers=1, shards=3, replicas=1))
    member = secured.connect_as_member(cluster.get_process("gateway-0")["ports"][0])
    cluster.kill_processes("controller-0", "node-1", "node-2")
    wait_for_access_status(secured.admin, 503)
    lines = encode_json_lines([{"id": str(index), "text": "notice"} for index in range(30)])
    assert b"cannot verify that its API keys" not in member.send_request("POST", "/v1/bulk", lines).body

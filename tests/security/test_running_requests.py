"""A change of the API keys also holds for the requests that are in progress."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key, replace_voters_without_gateways, wait_for_access_status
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


def test_member_certificate_can_put_without_a_lease(start_cluster):
    # node-0 holds the only replica of shard 0, but is less than half of the key voters.
    secured = SecuredCluster(cluster := start_cluster(tls=True, controllers=1, shards=3, replicas=1))
    member = secured.connect_as_member(cluster.get_process("gateway-0")["ports"][0])
    member.load_passages([{"id": f"{index}#0", "text": "notice"} for index in range(60)])
    first_id, second_id, third_id, *_ = (
        str(index) for index in range(60) if member.get_passage(f"{index}#0")["shard"] == 0
    )
    member.put_passage(f"{first_id}#0", "hidden", {"client": "acme"})
    member.send_bulk([{"id": f"{second_id}#0", "delete": True}, {"id": f"{third_id}#0", "delete": True}])
    cluster.kill_processes("controller-0", "node-1", "node-2")
    wait_for_access_status(secured.admin, 503)

    member.put_passage(f"{second_id}#0", "created")
    member.load_passages([{"id": f"{third_id}#0", "text": "created"}])
    member.put_passage(f"{first_id}#0", "amended", {"client": "acme"})
    # The gateway cannot know that no wall uses the field.
    member.send_request("PUT", f"/v1/passages/{first_id}%230", {"text": "exposed"}).expect_error(409)
    assert member.get_passage(f"{first_id}#0")["metadata"] == {"client": "acme"}


def test_member_certificate_can_write_documents_without_a_lease(start_cluster):
    secured = SecuredCluster(cluster := start_cluster(tls=True, controllers=1, shards=1, nodes=5))
    member = secured.connect_as_member(cluster.get_process("gateway-0")["ports"][0])

    def write_document(document_id, text, **fields):
        body = {"id": document_id, "text": text, **fields}
        return member.send_request("POST", "/v1/documents", body).expect_json()["errors"]

    text = "The tenant pays the rent of the premises in advance, on the first day of each month."
    assert not write_document("lease", text, metadata={"client": "acme"})
    metrics_client = secured.connect_as_member(cluster.get_process("controller-0")["ports"][1])
    replace_voters_without_gateways(cluster, ["node-1", "node-2"], metrics_client)
    cluster.start_processes("gateway-0")
    wait_until(
        lambda: member.send_request("GET", "/v1/passages/lease%230").status == 200, "the gateway reads"
    )

    assert not write_document("license", "The licensee may use the software.")
    # A wall that the gateway has missed may use a field that a file lacks.
    (error,) = write_document(["file"], text, metadata={"client": "acme", "document_source": "file"})
    assert "cannot verify that it knows every wall" in str(error)
    assert not write_document("lease", "The tenant pays yearly.")
    assert member.get_passage("lease#0")["metadata"]["client"] == "acme"
    wait_for_access_status(secured.admin, 503)

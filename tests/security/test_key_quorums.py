"""An acknowledged change of the API keys holds on every gateway, whichever processes that gateway reaches.

The two sides of a partition run one after the other here, so that neither gets a message of the other.
"""

import math
import struct
import time
from pathlib import Path

import pytest
from support.client import Client
from support.keys import (
    connect,
    create_admin_key,
    get_access_status,
    replace_voters_without_gateways,
    wait_for_access_status,
)
from support.preload import preload_library
from support.recovery import (
    NODES,
    copy_disks,
    kill_all_processes,
    restore_disks,
    restore_etcd_snapshot,
    set_argument,
)
from support.waiting import wait_until
from support.walls import put_wall

LEASE_S = 3


def create_clients(cluster):
    """Return clients of the key root on gateway-0, and of the key former on gateway-1."""
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    former = connect(cluster, create_admin_key(admin, "former"), gateway_index=1)
    wait_for_access_status(former, 200)
    return admin, former


def revoke_former_key(admin):
    wait_until(lambda: admin.send_request("DELETE", "/v1/keys/former").status == 200, "the key is revoked")


def assert_access_stays_refused(client):
    wait_until(lambda: get_access_status(client), "the gateway listens")
    # Without a controller, a gateway takes 3 s to turn to the nodes.
    for _ in range(60):
        assert get_access_status(client) in (401, 503)
        time.sleep(0.1)


def wait_for_renewed_lease(client):
    time.sleep(LEASE_S)
    wait_for_access_status(client, 200)


def test_revocation_holds_after_the_replicas_have_moved_to_other_nodes(start_cluster):
    cluster = start_cluster(replicas=1)
    for name in ("node-1", "node-2"):
        cluster.run_command("nodes", "drain", name, "--wait")
    admin, former = create_clients(cluster)
    cluster.kill_processes("gateway-1")
    for name in ("node-1", "node-2"):
        admin.send_request("DELETE", f"/v1/drains/{name}").expect_json()
    admin.send_request("PUT", "/v1/drains/node-0").expect_json()
    wait_until(lambda: admin.get_cluster_state()["nodes"][0]["replica_count"] == 0, "node-0 is drained")
    cluster.kill_processes("node-0")
    revoke_former_key(admin)

    kill_all_processes(cluster)
    cluster.start_processes("node-0", "gateway-1")
    assert_access_stays_refused(former)
    cluster.start_processes("node-1", "node-2")
    wait_for_access_status(former, 401)


def test_revocation_holds_with_an_outdated_disk(start_cluster, tmp_path):
    cluster = start_cluster()
    admin, former = create_clients(cluster)
    copy_disks(cluster, tmp_path, ["node-1"])
    cluster.kill_processes("node-0", "gateway-1")
    revoke_former_key(admin)

    kill_all_processes(cluster)
    restore_disks(cluster, tmp_path, ["node-1"])
    cluster.start_processes("node-0", "node-1", "gateway-1")
    assert_access_stays_refused(former)
    cluster.start_processes("node-2")
    wait_for_access_status(former, 401)


def test_gateway_does_not_confirm_for_another_of_the_same_name(start_cluster):
    cluster = start_cluster(controllers=1)
    admin_secret = create_admin_key(cluster.client, "root")
    cluster.kill_processes("gateway-1")
    set_argument(cluster, "gateway-1", "--name", "gateway-0")
    cluster.start_processes("gateway-1")
    admin = connect(cluster, admin_secret, gateway_index=1)
    wait_for_access_status(admin, 200)
    successor = connect(cluster, create_admin_key(admin, "successor"), gateway_index=1)
    successor.send_request("DELETE", "/v1/keys/root").expect_json()
    assert get_access_status(connect(cluster, admin_secret)) in (401, 503)


def test_gateway_that_missed_a_revocation_does_not_verify_a_restored_etcd(start_cluster, tmp_path):
    cluster = start_cluster(controllers=1)
    cluster.kill_processes("gateway-1")
    # The calls to gateway-1 reach another process, so none waits in its sockets during the pause.
    set_argument(cluster, "gateway-1", "--advertise", cluster.get_process("node-0")["address"])
    cluster.start_processes("gateway-1")
    admin, former = create_clients(cluster)
    copy_disks(cluster, tmp_path, ["etcd-0", "controller-0"])
    cluster.pause_processes("gateway-1")
    revoke_former_key(admin)

    cluster.kill_processes(*NODES, "gateway-0", "controller-0", "etcd-0")
    restore_etcd_snapshot(cluster, tmp_path / "etcd-0")
    restore_disks(cluster, tmp_path, ["controller-0"])
    cluster.start_processes("etcd-0", "controller-0")
    cluster.resume_processes("gateway-1")
    assert_access_stays_refused(former)
    cluster.start_processes(*NODES)
    wait_for_access_status(former, 401)


@pytest.fixture
def revoke_during_freeze(tmp_path, monkeypatch):
    """Return a function that revokes a key while gateway-1 and its clocks are stopped.

    The function kills stopped_roles before it resumes the gateway, and returns the clients of create_clients().
    """

    def revoke(cluster, stopped_roles, does_wall_clock_stop, end_access=revoke_former_key):
        cluster.kill_processes("gateway-1")
        # The calls to gateway-1 reach another process, so none waits in its sockets during the pause.
        set_argument(cluster, "gateway-1", "--advertise", cluster.get_process("node-0")["address"])
        lag_path = tmp_path / "lag"
        lag_path.write_bytes(struct.pack("qq", 0, 0))
        with monkeypatch.context() as patch:
            preload_library(patch, Path(__file__).with_name("stopped_clock.c"), tmp_path)
            patch.setenv("CLOCK_LAG_FILE", str(lag_path))
            cluster.start_processes("gateway-1")
        admin, former = create_clients(cluster)
        former.put_passage("p", "Merger terms.", {"matter": "closed"})

        pause_time = time.monotonic()
        cluster.pause_processes("gateway-1")
        end_access(admin)
        cluster.kill_processes(*cluster.list_names(*stopped_roles))
        lag_s = math.ceil(time.monotonic() - pause_time)
        with lag_path.open("r+b") as file:
            file.write(struct.pack("qq", lag_s, lag_s if does_wall_clock_stop else 0))
        cluster.resume_processes("gateway-1")
        return admin, former

    return revoke


def test_lease_ends_while_the_monotonic_clock_is_stopped(start_cluster, revoke_during_freeze):
    _, former = revoke_during_freeze(start_cluster(), ("node", "controller"), does_wall_clock_stop=False)
    assert get_access_status(former) == 503


def test_lease_ends_on_time_after_all_clocks_were_stopped(start_cluster, revoke_during_freeze):
    _, former = revoke_during_freeze(start_cluster(), ("node", "controller"), does_wall_clock_stop=True)
    assert_lease_stays_expired(former)


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("GET", "/v1/passages/p", None),
        ("POST", "/v1/search", {"query": "merger"}),
        ("POST", "/v1/list", {}),
        ("PUT", "/v1/passages/p", {"text": "Overwritten."}),
        ("DELETE", "/v1/passages/p", None),
    ],
)
def test_revoked_key_reaches_no_passage_after_all_clocks_were_stopped(
    start_cluster, revoke_during_freeze, method, path, body
):
    cluster = start_cluster(shards=1, controllers=1, etcd_members=1)
    admin, former = revoke_during_freeze(cluster, ("controller",), does_wall_clock_stop=True)
    former.send_request(method, path, body).expect_error(401, 503)
    wait_for_access_status(former, 401)
    # A 503 does not say whether a write was applied.
    wait_until(lambda: admin.send_request("GET", "/v1/passages/p").status != 503, "root has a lease")
    assert admin.get_passage("p")["text"] == "Merger terms."


def test_half_of_the_nodes_renew_the_lease_of_a_restarted_gateway(start_cluster):
    cluster = start_cluster(nodes=4)
    _, former = create_clients(cluster)
    cluster.kill_processes(*cluster.list_names("controller", "etcd"), "node-0", "node-1", "gateway-1")
    cluster.start_processes("gateway-1")
    wait_for_renewed_lease(former)


def test_node_that_restarts_without_a_controller_counts_again(start_cluster):
    cluster = start_cluster()
    admin, _ = create_clients(cluster)
    cluster.kill_processes(*cluster.list_names("controller", "etcd"), "node-0")
    cluster.start_processes("node-0")

    def has_lease_without_second_node():
        time.sleep(LEASE_S)
        cluster.pause_processes("node-1")
        time.sleep(LEASE_S + 0.5)
        status = get_access_status(admin)
        cluster.resume_processes("node-1")
        return status == 200

    wait_until(has_lease_without_second_node, "node-0 and node-2 renew the lease")


def test_revocation_succeeds_once_most_nodes_are_declared_lost(start_cluster):
    cluster = start_cluster()
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    former = connect(cluster, create_admin_key(admin, "former"), gateway_index=1)
    cluster.kill_processes("node-1", "node-2")
    command = ("nodes", "remove", "node-1", "node-2", "--lost", "--api-key", secret)
    wait_until(lambda: cluster.run_command(*command, check=False).returncode == 0, "the nodes are lost")
    revoke_former_key(admin)
    wait_for_access_status(former, 401)


@pytest.mark.parametrize("is_lost", [False, True])
def test_restarted_gateway_knows_that_a_former_voter_is_removed(start_cluster, is_lost):
    cluster = start_cluster(shards=1, replicas=4, nodes=6, controllers=1)
    admin, former = create_clients(cluster)
    metrics_client = Client(f"http://127.0.0.1:{cluster.get_process('controller-0')['ports'][1]}")
    replace_voters_without_gateways(cluster, ["node-1", "node-2"], metrics_client)
    if not is_lost:  # A plain removal is refused while the node may have the last copy of a text.
        cluster.start_processes("node-1")
        wait_until(lambda: "deleting the replica" in cluster.read_log("node-1"), "the handover has ended")
    # The gateway that sees the removal lacks a majority of the new voters.
    cluster.kill_processes("node-4", "node-5")
    cluster.start_processes("gateway-0")
    wait_for_access_status(admin, 200)
    path = "/v1/nodes/node-1?lost=true" if is_lost else "/v1/nodes/node-1"
    if not is_lost:
        wait_until(lambda: b"still running" in admin.send_request("DELETE", path).body, "it hosts no replica")
        cluster.kill_processes("node-1")
    wait_until(lambda: admin.send_request("DELETE", path).status == 200, "the removal is accepted")
    wait_until(lambda: "node-1 is removed" in cluster.read_log("controller-0"), "node-1 is removed")

    cluster.kill_processes("gateway-0")
    cluster.start_processes("node-4", "node-5", "gateway-0", "gateway-1")
    wait_for_access_status(admin, 200)
    revoke_former_key(admin)
    wait_for_access_status(former, 401)


def assert_lease_stays_expired(client):
    time.sleep(LEASE_S)
    for _ in range(20):
        assert get_access_status(client) == 503
        time.sleep(0.1)


def test_restarted_node_counts_toward_no_lease_until_all_nodes_answer(start_cluster):
    cluster = start_cluster()
    admin, _ = create_clients(cluster)
    cluster.kill_processes(*cluster.list_names("controller", "etcd"), "node-1", "node-2")
    cluster.start_processes("node-1")
    assert_lease_stays_expired(admin)
    cluster.start_processes("node-2")
    wait_for_access_status(admin, 200)


def test_returning_controller_renews_no_lease_until_half_of_the_nodes_answer(start_cluster):
    cluster = start_cluster(controllers=1)
    admin, _ = create_clients(cluster)
    cluster.kill_processes("controller-0", "node-1", "node-2")
    time.sleep(2 * LEASE_S)
    cluster.start_processes("controller-0")
    assert_lease_stays_expired(admin)
    cluster.start_processes("node-1")
    wait_for_access_status(admin, 200)


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("GET", "/v1/passages/p", None),
        ("POST", "/v1/search", {"query": "merger"}),
        ("PUT", "/v1/passages/p", {"text": "Overwritten.", "metadata": {"matter": "closed"}}),
        ("POST", "/v1/delete", {"filter": {"matter": "closed"}, "confirm": True}),
    ],
)
def test_new_wall_holds_after_all_clocks_were_stopped(
    start_cluster, revoke_during_freeze, method, path, body
):
    def close_matter(admin):
        put_wall(admin, "w", {"matter": "closed"}, deny=["key:former"])

    cluster = start_cluster(shards=1, controllers=1, etcd_members=1)
    admin, former = revoke_during_freeze(cluster, ("controller",), True, close_matter)
    assert b"Merger" not in former.send_request(method, path, body).body
    wait_until(lambda: admin.send_request("GET", "/v1/passages/p").status != 503, "the gateway has a lease")
    assert admin.get_passage("p")["text"] == "Merger terms."

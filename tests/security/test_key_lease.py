"""A gateway that cannot prove its API keys current refuses requests."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import CONNECTION_ERRORS
from support.keys import connect, create_admin_key
from support.waiting import wait_until

SEARCH = ("POST", "/v1/search", {"query": "notice"})
REQUESTS = [
    SEARCH,
    ("GET", "/v1/passages/a"),
    ("DELETE", "/v1/passages/a"),
    ("POST", "/v1/keys", {"name": "second", "role": "admin"}),
]


def wait_for_message(client, expected_text):
    def has_message():
        try:
            response = client.send_request(*SEARCH)
        except CONNECTION_ERRORS:
            return False
        return expected_text in response.expect_error(401, 503)

    wait_until(has_message, f"the error says {expected_text!r}")


def test_gateway_that_missed_the_first_key_refuses_queued_requests(start_cluster):
    cluster = start_cluster()
    cluster.pause_processes("gateway-1")
    connect(cluster, create_admin_key(cluster.client, "root")).put_passage("a", "notice")
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(connect(cluster, None, 1).send_request, *request) for request in REQUESTS]
        time.sleep(0.2)
        cluster.resume_processes("gateway-1")
    assert {future.result().status for future in futures} <= {401, 503}


@pytest.mark.parametrize("snapshot_has_keys", [False, True])
def test_old_control_plane_and_one_old_node_grant_nothing(start_cluster, tmp_path, snapshot_has_keys):
    cluster = start_cluster()
    old_names = [*cluster.list_names("etcd", "controller", "gateway"), "node-0"]
    old_secret = create_admin_key(cluster.client, "former") if snapshot_has_keys else None
    cluster.stop_all()
    for name in old_names:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    cluster.start_all()
    old_client = connect(cluster, old_secret)
    admin = connect(cluster, create_admin_key(old_client, "root"))
    if snapshot_has_keys:
        admin.send_request("DELETE", "/v1/keys/former").expect_json()

    cluster.kill_processes(*cluster.list_names())
    for name in old_names:
        shutil.rmtree(cluster.get_data_directory(name))
        shutil.move(tmp_path / name, cluster.get_data_directory(name))
    cluster.start_processes(*old_names)
    wait_for_message(old_client, "2 of 3 nodes do not answer (node-1, node-2)")
    for request in REQUESTS * 10:
        old_client.send_request(*request).expect_error(503)
        time.sleep(0.05)

    cluster.start_processes("node-1", "node-2")
    wait_for_message(old_client, "revoked" if snapshot_has_keys else "Authorization")
    wait_until(lambda: admin.send_request(*SEARCH).status == 200, "the newer key is accepted")


def test_restriction_is_not_acknowledged_without_a_majority_of_nodes(start_cluster):
    cluster = start_cluster()
    cluster.kill_processes("node-1", "node-2")
    assert "node-1, node-2" in cluster.client.send_request(*REQUESTS[-1]).expect_error(503)
    cluster.start_all()
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    former = connect(cluster, create_admin_key(admin, "former"))

    cluster.kill_processes("node-1", "node-2")
    assert "node-1, node-2" in admin.send_request("DELETE", "/v1/keys/former").expect_error(503)
    former.send_request(*SEARCH).expect_error(401)
    cluster.start_processes("node-1")
    wait_until(lambda: admin.send_request("DELETE", "/v1/keys/former").status == 200, "a repeat succeeds")


def test_gateway_restarts_while_most_nodes_are_down(start_cluster):
    cluster = start_cluster()
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    cluster.kill_processes("node-1", "node-2", "gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: admin.send_request("GET", "/v1/keys").status == 200, "the controller grants a lease")


def test_nodes_without_replicas_do_not_count(start_cluster):
    cluster = start_cluster(replicas=1)
    for name in ("node-1", "node-2"):
        cluster.run_command("nodes", "drain", name, "--wait")
    cluster.stop_all()
    cluster.start_processes(*cluster.list_names("etcd", "controller", "gateway"), "node-0")
    cluster.wait_for_full_answers()
    connect(cluster, create_admin_key(cluster.client, "root")).put_passage("a", "notice")


def test_lost_nodes_can_be_given_up_after_a_restart(start_cluster):
    cluster = start_cluster()
    cluster.client.put_passage("a", "notice")
    cluster.stop_all()
    cluster.start_processes(*cluster.list_names("etcd", "controller", "gateway"), "node-0")
    wait_until(
        lambda: "--lost" in cluster.run_command("status", check=False).stdout, "status names the command"
    )
    cluster.run_command("nodes", "remove", "node-1", "node-2", "--lost")
    cluster.wait_for_full_answers()
    assert cluster.client.get_passage("a")


def test_empty_nodes_restore_the_lease_of_a_cluster_with_keys(start_cluster):
    cluster = start_cluster()
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    cluster.stop_all()
    cluster.start_processes(*cluster.list_names("etcd", "controller", "gateway"), "node-0")
    wait_for_message(admin, "do not answer")
    admin.send_request("GET", "/v1/cluster").expect_error(503)
    shutil.rmtree(cluster.get_data_directory("node-1"))
    cluster.start_processes("node-1")
    wait_until(lambda: admin.send_request("GET", "/v1/cluster").status == 200, "the gateway has a lease")
    connect(cluster).send_request(*SEARCH).expect_error(401)

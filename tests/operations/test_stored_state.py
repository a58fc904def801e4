"""What members keep on disk: it repairs a restored etcd, and starts a gateway without a controller."""

import shutil
import signal
import time

import pytest
from support.client import CONNECTION_ERRORS
from support.recovery import restore_etcd_snapshot, save_etcd_snapshot
from support.waiting import wait_until

SEARCH = ("POST", "/v1/search", {"query": "notice"})


def list_serving_nodes(state):
    return {replica["node"] for replica in state["shards"][0]["replicas"] if replica["state"] == "verified"}


def get_search_status(client, secret=None):
    try:
        return client.send_request(*SEARCH, {"Authorization": f"Bearer {secret}"} if secret else {}).status
    except CONNECTION_ERRORS:
        return None


def create_keys_and_revoke_one(cluster, before_revocation):
    """Return the secrets of an admin key and of the revoked key."""
    send_request = cluster.client.send_request
    admin = send_request("POST", "/v1/keys", {"name": "root", "role": "admin"}).expect_json()["secret"]
    headers = {"Authorization": f"Bearer {admin}"}
    reader = send_request("POST", "/v1/keys", {"name": "ann", "role": "read"}, headers).expect_json()[
        "secret"
    ]
    before_revocation()
    wait_until(
        lambda: cluster.client.send_request("DELETE", "/v1/keys/ann", None, headers).status == 200,
        "the key is revoked",
    )
    return admin, reader


def wait_until_nodes_store_keys(cluster):
    def read_keys(name):
        path = cluster.get_data_directory(name) / "keys"
        return path.read_bytes() if path.exists() else b""

    names = cluster.list_names("node", "gateway")
    # The encoding of ApiKey.is_revoked = true, followed by the tag of ApiKey.revision.
    wait_until(lambda: all(b"\x38\x01\x40" in read_keys(name) for name in names), "all have the revocation")


def test_restore_of_etcd_waits_for_nodes_to_which_shard_has_moved(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, nodes=3)
    cluster.client.put_passage("before", "notice")
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.options["nodes"] = 5
    cluster.start_all()
    # node-0 keeps the log of the snapshot's epoch and node-1 none. In the snapshot, they are a majority.
    cluster.kill_processes("node-0")
    for name in ("node-0", "node-1"):
        cluster.run_command("nodes", "drain", name, "--wait")
    new_nodes = {"node-2", "node-3", "node-4"}
    cluster.wait_for_state(lambda state: list_serving_nodes(state) == new_nodes, "the shard has moved")
    wait_until(lambda: "deleting the replica" in cluster.read_log("node-1"), "node-1 deletes its replica")
    cluster.client.put_passage("after", "notice")

    cluster.kill_processes(*filter(cluster.is_running, cluster.list_names()))
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.start_processes("etcd-0", "controller-0", "gateway-0", "node-0", "node-1")
    state = cluster.wait_for_state(
        lambda state: state["shards"] and (list_serving_nodes(state) or "node-4" in str(state["shards"])),
        "the controller has planned the shard",
    )
    assert list_serving_nodes(state) == set()
    cluster.start_all()
    assert sorted(hit["id"] for hit in cluster.client.search("notice")["hits"]) == ["after", "before"]


@pytest.mark.parametrize("snapshot_has_keys", [False, True])
def test_restore_of_etcd_keeps_keys_and_revocations(start_cluster, tmp_path, snapshot_has_keys):
    cluster = start_cluster()

    def save_snapshot():
        save_etcd_snapshot(cluster, tmp_path / "snapshot")

    if not snapshot_has_keys:
        save_snapshot()
    admin, revoked = create_keys_and_revoke_one(cluster, save_snapshot if snapshot_has_keys else lambda: None)
    wait_until_nodes_store_keys(cluster)
    cluster.kill_processes(*cluster.list_names())
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.start_processes("etcd-0", *cluster.list_names("node"))
    for name in cluster.list_names("controller", "gateway"):
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_processes(name)

    def is_admin_key_accepted():
        assert {get_search_status(cluster.client, secret) for secret in (None, revoked)} <= {None, 401, 503}
        return get_search_status(cluster.client, admin) == 200

    wait_until(is_admin_key_accepted, "the gateway has the keys")
    assert get_search_status(cluster.client, revoked) == 401


def test_gateway_restarts_while_controllers_are_down(loaded_cluster, sample_oracle, tmp_path):
    cluster = loaded_cluster
    passage_count = len(sample_oracle.passages) + 1
    cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
    cluster.kill_processes(*cluster.list_names("controller", "etcd"))
    cluster.start_processes("gateway-0")
    cluster.wait_for_full_answers()
    sample_oracle.check_search(cluster.client, "notice")
    cluster.client.put_passage("a", "text")
    # The stored routes tell neither which replicas serve now nor how many passages exist.
    assert cluster.client.send_request("GET", "/v1/cluster").status == 503
    assert cluster.run_command("backup", tmp_path / "backup").stdout.startswith(f"{passage_count} passages")
    cluster.start_all()
    assert cluster.client.get_cluster_state()["passage_count"] == passage_count


def test_gateway_with_outdated_stored_keys_refuses_requests(start_cluster):
    cluster = start_cluster()
    admin, revoked = create_keys_and_revoke_one(
        cluster, lambda: cluster.kill_processes("gateway-1", signal_number=signal.SIGTERM)
    )
    cluster.kill_processes(*cluster.list_names("controller"))
    cluster.start_processes("gateway-1")
    wait_until(lambda: "using the stored routes" in cluster.read_log("gateway-1"), "gateway-1 has routes")
    client = cluster.get_client(1)
    for _ in range(40):
        assert get_search_status(client, revoked) in (401, 503)
        time.sleep(0.05)
    wait_until(lambda: get_search_status(client, admin) == 200, "gateway-1 has the keys of the nodes")
    assert get_search_status(client, revoked) == 401

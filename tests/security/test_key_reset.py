"""The manual's deletion of all keys outlasts a restore of etcd."""

from support.etcd import run_etcdctl
from support.keys import connect, create_admin_key, get_access_status, wait_for_access_status
from support.recovery import copy_disks, restore_etcd_snapshot
from support.waiting import wait_until


def test_restored_etcd_revives_no_key_from_before_a_reset(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1)
    old_root = connect(cluster, create_admin_key(cluster.client, "root"))
    bob = connect(cluster, create_admin_key(old_root, "bob"))
    copy_disks(cluster, tmp_path, ["etcd-0"])
    old_root.send_request("DELETE", "/v1/keys/bob").expect_json()

    names = [name for role in ("controller", "node", "gateway") for name in cluster.list_names(role)]
    cluster.kill_processes(*names)
    run_etcdctl(cluster, "del", "--prefix", "/driftless/keys")
    for name in names:
        for file_name in ("keys", "keys-base"):
            (cluster.get_data_directory(name) / file_name).unlink(missing_ok=True)
    cluster.start_all()
    wait_for_access_status(cluster.client, 200)
    root = connect(cluster, create_admin_key(cluster.client, "root"))

    cluster.kill_processes("etcd-0")
    restore_etcd_snapshot(cluster, tmp_path / "etcd-0")
    cluster.start_processes("etcd-0")

    def list_revocations():
        assert 200 not in (get_access_status(bob), get_access_status(old_root))
        keys = root.send_request("GET", "/v1/keys").parse_json().get("keys", [])
        return {key["name"]: key["revoked"] for key in keys}

    wait_until(lambda: list_revocations() == {"bob": True, "root": False}, "the restored key is revoked")
    wait_for_access_status(bob, 401)
    wait_for_access_status(root, 200)

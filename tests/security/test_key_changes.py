"""A change of the API keys under faults of the controller and of etcd."""

import hashlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.etcd import run_etcdctl
from support.keys import connect, create_admin_key, get_access_status, wait_for_access_status
from support.proxy import TcpProxy
from support.recovery import (
    NODES,
    copy_disks,
    kill_all_processes,
    restore_disks,
    restore_etcd_snapshot,
    set_argument,
)
from support.waiting import wait_until

CREATE_ROOT = ("POST", "/v1/keys", {"name": "root", "role": "admin"})


def send_until_decided(client, *request):
    """Return the first status other than 503."""
    return wait_until(
        lambda: (status := client.send_request(*request).status) != 503 and status,
        "a decision",
        interval_s=0.002,
    )


def test_abandoned_first_key_does_not_lock_the_cluster(start_cluster):
    cluster = start_cluster(controllers=1)
    cluster.pause_processes("controller-0")
    response = cluster.client.send_request(*CREATE_ROOT)
    cluster.resume_processes("controller-0")
    assert "secret" not in response.expect_json(503)
    cluster.wait_for_state(lambda _: True, "the controller is active")
    assert send_until_decided(cluster.client, *CREATE_ROOT) == 200


def test_unconfirmed_first_key_fails_with_its_secret(start_cluster):
    cluster = start_cluster(controllers=1)
    cluster.pause_processes("gateway-1")  # The creation waits for its lease.
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(
            cluster.run_command, "key", "create", "root", "--role", "admin", check=False
        )
        wait_until(
            lambda: "API key root" in cluster.read_log("controller-0"), "the key is stored", interval_s=0.01
        )
        cluster.kill_processes("controller-0", *NODES)
    assert creation.result().returncode == 1
    cluster.resume_processes("gateway-1")
    cluster.start_processes("controller-0", *NODES)
    wait_for_access_status(connect(cluster, creation.result().stdout.strip()), 200)


def test_documented_reset_replaces_a_lost_admin_key(start_cluster):
    cluster = start_cluster()
    connect(cluster, create_admin_key(cluster.client, "lost")).put_passage("a", "notice")
    names = cluster.list_names("controller", "node", "gateway")
    cluster.kill_processes(*names)
    run_etcdctl(cluster, "del", "--prefix", "/driftless/keys")
    for name in names:
        (cluster.get_data_directory(name) / "keys").unlink(missing_ok=True)
    cluster.start_all()
    assert connect(cluster, create_admin_key(cluster.client, "root")).get_passage("a")


@pytest.mark.parametrize(
    ("change", "expected_statuses"),
    [
        (("DELETE", "/v1/keys/ann"), (200, 401)),
        (("POST", "/v1/keys", {"name": "ann", "role": "read"}), (409, 200)),
    ],
    ids=["revocation", "creation"],
)
def test_change_after_etcd_restore_sees_the_newer_keys(private_secured, tmp_path, change, expected_statuses):
    cluster = private_secured.cluster
    outdated_names = ["etcd-0", "gateway-0", *cluster.list_names("controller")]
    private_secured.admin.declare_field("client")
    copy_disks(cluster, tmp_path, outdated_names)
    ann = private_secured.connect(private_secured.create_key("ann", "admin"))
    private_secured.create_key("walled", deny={"client": "acme"})
    kill_all_processes(cluster)
    restore_disks(cluster, tmp_path, outdated_names)
    cluster.start_processes(*outdated_names)
    member = private_secured.connect_as_member(cluster.get_process("gateway-0")["ports"][0])
    wait_until(
        lambda: "the active controller is" in cluster.read_current_log("gateway-0"), "a controller answers"
    )
    wait_until(lambda: "nodes" in member.send_request(*change).expect_error(503), "the error names the nodes")
    cluster.start_processes(*NODES)
    assert (
        send_until_decided(member, *change),
        send_until_decided(ann, "GET", "/v1/keys"),
    ) == expected_statuses


def test_restored_etcd_recovers_many_keys_in_few_transactions(start_cluster, tmp_path):
    cluster = start_cluster(controllers=1)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    copy_disks(cluster, tmp_path, ["etcd-0"])
    keys = [
        {
            "name": f"key-{index}",
            "role": "read",
            "revoked": False,
            "secret_sha256": hashlib.sha256(b"%d" % index).hexdigest(),
        }
        for index in range(9000)
    ]
    for offset in range(0, len(keys), 100):
        admin.send_request(
            "POST", "/v1/import/keys", encode_json_lines(keys[offset : offset + 100])
        ).expect_json()
    cluster.kill_processes("etcd-0")
    restore_etcd_snapshot(cluster, tmp_path / "etcd-0")
    cluster.start_processes("etcd-0")
    assert send_until_decided(admin, "DELETE", "/v1/keys/key-8999") == 200
    assert 90 <= cluster.read_log("controller-0").count("recovering API key") <= 300


def test_gateway_without_the_controller_exports_an_acknowledged_key(start_cluster):
    cluster = start_cluster(controllers=1)
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        cluster.kill_processes("gateway-1")
        set_argument(cluster, "gateway-1", "--controllers", proxy.address)
        cluster.start_all()
        secret = create_admin_key(cluster.client, "root")
        proxy.pause()
        create_admin_key(connect(cluster, secret), "ann")
        response = connect(cluster, secret, gateway_index=1).send_request("GET", "/v1/export/keys")
        assert response.status == 503 or b'"ann"' in response.body


def test_revocation_succeeds_while_the_log_of_the_controller_is_blocked(start_cluster):
    cluster = start_cluster(controllers=1)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    former = connect(cluster, create_admin_key(admin, "former"))
    cluster.kill_processes("controller-0")
    with subprocess.Popen(cluster.get_process("controller-0")["argv"], stdout=subprocess.PIPE) as controller:
        try:
            assert send_until_decided(admin, "DELETE", "/v1/keys/unknown") == 404
            descriptor = os.open(f"/proc/self/fd/{controller.stdout.fileno()}", os.O_WRONLY | os.O_NONBLOCK)
            with open(descriptor, "wb", buffering=0) as pipe:
                while pipe.write(b"\n"):
                    pass
            assert send_until_decided(admin, "DELETE", "/v1/keys/former") == 200
            assert get_access_status(former) == 401
            assert any(b"API key former is revoked" in line for line in controller.stdout)
        finally:
            controller.kill()


def list_stored_key_names(cluster):
    return run_etcdctl(
        cluster, "get", "--prefix", "/driftless/keys/", "--keys-only", "--command-timeout=120s"
    ).split()


@pytest.mark.parametrize("has_other_cluster", [False, True])
def test_keys_stay_out_of_an_etcd_without_their_cluster(start_cluster, tmp_path, has_other_cluster):
    cluster = start_cluster(controllers=1)
    create_admin_key(cluster.client, "root")
    if has_other_cluster:
        other_cluster = start_cluster(controllers=1)
        create_admin_key(connect(other_cluster, create_admin_key(other_cluster.client, "a")), "b")
        copy_disks(other_cluster, tmp_path, ["etcd-0"])
    else:
        (tmp_path / "etcd-0").mkdir(mode=0o700)
    cluster.kill_processes("etcd-0")
    restore_etcd_snapshot(cluster, tmp_path / "etcd-0")
    cluster.start_processes("etcd-0")
    wait_until(lambda: "but etcd holds" in cluster.read_log("controller-0"), "the controller refuses etcd")
    time.sleep(3)  # Members call a controller for this long after its last heartbeat reply.
    expected_names = ["/driftless/keys/a", "/driftless/keys/b"] if has_other_cluster else []
    assert list_stored_key_names(cluster) == expected_names

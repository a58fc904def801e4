"""A local cluster is closed to other users, and survives a failed or interrupted command."""

import contextlib
import socket
import stat
import subprocess

import pytest
from support.binary import run_driftless
from support.cluster import has_exited

SMALL = {"shards": 1, "nodes": 1, "gateways": 1, "controllers": 1}
RPC_GREETING = b"DL\x06" + bytes(33)


def list_open_ports(cluster):
    """Return the internal ports that answer a caller without a certificate."""

    def is_open(role, port):
        with socket.create_connection(("127.0.0.1", port), timeout=60) as connection:
            connection.sendall(b"GET /version HTTP/1.0\r\n\r\n" if role == "etcd" else RPC_GREETING)
            with contextlib.suppress(ConnectionError):
                return connection.recv(100).startswith((b"DL", b"HTTP/1.0 200"))

    port_slices = {"etcd": slice(2), "gateway": slice(1, 2), "node": slice(1), "controller": slice(1)}
    return [
        port
        for process in cluster.read_manifest()["processes"]
        for port in process["ports"][port_slices[process["role"]]]
        if is_open(process["role"], port)
    ]


def write_released_manifest(cluster):
    manifest = cluster.read_manifest()
    del manifest["plain_etcd_peers"], manifest["options"]["is_insecure"]
    cluster.options.pop("insecure", None)
    cluster.write_manifest(manifest | {"format_version": 1})


def append_argument(cluster, name, argument):
    cluster.update_process(name, argv=[*cluster.get_process(name)["argv"], argument])


def test_default_cluster_has_no_open_internal_port(start_cluster):
    cluster = start_cluster(**SMALL)
    assert list_open_ports(cluster) == []
    assert cluster.urls[0].startswith("http://") and cluster.can_write_all_shards()


@pytest.mark.parametrize("etcd_members", [1, 2, 3])
def test_cluster_of_an_earlier_release_closes_its_internal_ports(start_cluster, etcd_members):
    cluster = start_cluster(**SMALL, etcd_members=etcd_members, insecure=True)
    cluster.client.put_passage("a", "audit rights")
    assert len(list_open_ports(cluster)) == 3 + 2 * etcd_members
    write_released_manifest(cluster)

    cluster.start_all()
    assert list_open_ports(cluster) == []
    cluster.stop_all()
    cluster.start_all()
    assert cluster.client.get_passage("a") and cluster.can_write_all_shards()


@pytest.mark.parametrize("restarts_a_node", [False, True])
def test_up_restarts_a_running_tls_cluster_of_an_earlier_release(start_cluster, restarts_a_node):
    cluster = start_cluster(**SMALL, tls=True)
    write_released_manifest(cluster)
    if restarts_a_node:
        cluster.kill_processes("node-0")
        cluster.start_processes("node-0")
    pids = [process["pid"] for process in cluster.read_manifest()["processes"]]
    cluster.start_all()
    assert all(map(has_exited, pids))

    manifest = cluster.read_manifest()
    cluster.start_all()
    assert cluster.read_manifest() == manifest and manifest["format_version"] == 3


def test_migration_to_tls_keeps_edited_arguments(start_cluster):
    cluster = start_cluster(**SMALL, insecure=True)
    edits = {"gateway-0": "--threads=2", "etcd-0": "--snapshot-count=5000"}
    for name, argument in edits.items():
        append_argument(cluster, name, argument)
    write_released_manifest(cluster)
    cluster.start_all()
    assert all(argument in cluster.get_process(name)["argv"] for name, argument in edits.items())
    assert list_open_ports(cluster) == [] and cluster.can_write_all_shards()


def test_edited_insecure_argument_needs_the_insecure_flag(start_cluster):
    cluster = start_cluster(**SMALL, insecure=True)
    append_argument(cluster, "gateway-0", "--insecure")
    write_released_manifest(cluster)
    manifest = cluster.read_manifest()
    result = run_driftless("cluster", "up", "--directory", cluster.directory, check=False)
    assert "pass --insecure to `cluster up`" in result.stderr
    assert cluster.read_manifest() == manifest and cluster.can_write_all_shards()
    run_driftless("cluster", "up", "--directory", cluster.directory, "--insecure")
    assert "--insecure" in cluster.get_process("gateway-0")["argv"] and cluster.can_write_all_shards()


def test_insecure_argument_stops_the_migration_before_it_begins(start_cluster):
    cluster = start_cluster(**SMALL, insecure=True, gateway_argument=["--insecure"])
    manifest = cluster.read_manifest()
    result = run_driftless("cluster", "up", "--directory", cluster.directory, "--insecure=false", check=False)
    assert "pass --insecure to `cluster up`" in result.stderr
    assert cluster.read_manifest() == manifest and cluster.can_write_all_shards()


def test_up_renews_an_expired_internal_certificate(start_cluster):
    cluster = start_cluster(**SMALL, timeout_seconds=60)
    request = "openssl req -new -key member.key -subj /O=member"
    signing = "openssl x509 -req -CA ca.crt -CAkey ca.key -days 0 -out member.crt"
    subprocess.run(f"{request} | {signing}", shell=True, cwd=cluster.directory / "tls", check=True)
    cluster.start_all()
    assert cluster.can_write_all_shards()


def test_plain_http_is_refused_beyond_loopback(tmp_path):
    arguments = ["--name=a", "--listen=0.0.0.0:0", "--rpc-listen=127.0.0.1:0", "--controllers=127.0.0.1:0"]
    arguments += ["--data-directory", tmp_path, "--tls-directory", tmp_path, "--plain-http"]
    assert "needs a loopback address" in run_driftless("gateway", *arguments, check=False).stderr


def test_existing_data_directory_is_closed_to_other_users(start_cluster):
    cluster = start_cluster(**SMALL)
    cluster.stop_all()
    directories = list(map(cluster.get_data_directory, cluster.list_names("node", "gateway", "controller")))
    for directory in directories:
        directory.chmod(0o755)
    cluster.start_all()
    assert [stat.S_IMODE(directory.stat().st_mode) for directory in directories] == [0o700] * 3


def test_refused_growth_changes_nothing(start_cluster):
    cluster = start_cluster(**SMALL)
    manifest = cluster.read_manifest()
    with socket.create_server(("127.0.0.1", cluster.base_port + 2 * len(manifest["processes"]))):
        result = run_driftless("cluster", "up", "--directory", cluster.directory, "--nodes", 2, check=False)
    assert "cannot use port" in result.stderr
    assert cluster.read_manifest() == manifest and all(map(cluster.is_running, cluster.list_names()))


def test_down_stops_processes_that_an_interrupted_up_has_not_recorded(start_cluster):
    cluster = start_cluster(**SMALL)
    cluster.stop_all()
    outdated_manifest = cluster.read_manifest()
    cluster.start_all()
    manifest = cluster.read_manifest()
    cluster.write_manifest(outdated_manifest)
    cluster.stop_all()
    cluster.write_manifest(manifest)
    assert all(has_exited(process["pid"]) for process in manifest["processes"])


def test_down_stops_a_cluster_whose_directory_was_renamed(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL)
    manifest = cluster.read_manifest()
    cluster.directory.rename(tmp_path / "moved")
    cluster.directory.mkdir(exist_ok=True)
    try:
        up = run_driftless("cluster", "up", "--directory", tmp_path / "moved", check=False)
        run_driftless("cluster", "down", "--directory", tmp_path / "moved")
        assert all(has_exited(process["pid"]) for process in manifest["processes"])
        assert "cluster down" in up.stderr
    finally:
        (tmp_path / "moved/logs").rename(cluster.directory / "logs")
        cluster.write_manifest(manifest)
        cluster.stop_all()

"""A revoked certificate grants nothing, without a restart of the processes that it called."""

import shutil
import socket
import ssl

import pytest
from support.binary import run_driftless
from support.client import CONNECTION_ERRORS, Client
from support.recovery import set_argument
from support.secured import SecuredCluster
from support.waiting import wait_until


@pytest.fixture
def leaked_directory(private_secured, tmp_path):
    """A second TLS directory of the cluster's authority."""
    authority = private_secured.tls_directory
    run_driftless("certificates", "create", "--authority", authority, "--output", tmp_path / "leaked")
    return tmp_path / "leaked"


def create_context(secured, tls_directory):
    context = secured.create_ssl_context()
    context.load_cert_chain(tls_directory / "member.crt", tls_directory / "member.key")
    return context


def revoke_certificate(secured, *paths, **options):
    return run_driftless("certificates", "revoke", "--authority", secured.tls_directory, *paths, **options)


def can_get(client, path):
    try:
        return client.send_request("GET", path).status == 200
    except (*CONNECTION_ERRORS, ssl.SSLError):
        return False


def receives_greeting(context, address):
    host, port = address.rsplit(":", 1)
    try:
        with context.wrap_socket(socket.create_connection((host, port), 60), server_hostname=host) as stream:
            return stream.recv(2) == b"DL"
    except OSError:
        return False


def test_revoked_certificate_loses_its_open_and_new_connections(private_secured, leaked_directory):
    cluster = private_secured.cluster
    context = create_context(private_secured, leaked_directory)
    client = Client(cluster.urls[0], ssl_context=context)
    addresses = [cluster.get_process(name)["address"] for name in ("node-0", "controller-0")]
    assert can_get(client, "/v1/keys")
    assert all(receives_greeting(context, address) for address in addresses)

    # The authority's copy suffices, as after the theft of a machine.
    (issued_path,) = (private_secured.tls_directory / "issued").glob("leaked-*.crt")
    revoke_certificate(private_secured, issued_path)
    for name in ("gateway-0", "node-0", "controller-0"):
        wait_until(
            lambda name=name: "\ndriftless_revoked_certificates 1" in private_secured.read_metrics(name),
            f"{name} has read the revocation",
        )
    wait_until(lambda: not can_get(client, "/v1/keys"), "the open connection is closed")
    assert not can_get(Client(cluster.urls[0], ssl_context=context), "/v1/keys")
    for address in addresses:
        wait_until(lambda address=address: not receives_greeting(context, address), f"{address} refuses it")
    private_secured.admin.put_passage("p", "The other certificates still work.")


def test_node_with_a_revoked_certificate_leaves_until_it_has_another(private_secured, leaked_directory):
    cluster = private_secured.cluster
    cluster.kill_processes("node-2")
    set_argument(cluster, "node-2", "--tls-directory", leaked_directory)

    def wait_for_node(is_alive):
        wait_until(
            lambda: private_secured.admin.get_cluster_state()["nodes"][2]["alive"] == is_alive,
            f"node-2 has alive={is_alive}",
        )

    wait_for_node(False)
    cluster.start_processes("node-2")
    wait_for_node(True)
    revoke_certificate(private_secured, leaked_directory / "member.crt")
    wait_for_node(False)
    private_secured.admin.put_passage("p", "Two replicas suffice.")

    cluster.kill_processes("node-2")
    run_driftless(
        "certificates", "create", "--authority", private_secured.tls_directory, "--output", leaked_directory
    )
    assert (leaked_directory / "ca.crl").read_bytes() == (
        private_secured.tls_directory / "ca.crl"
    ).read_bytes()
    cluster.start_processes("node-2")
    wait_for_node(True)


def test_etcd_reads_the_revocation_list(start_cluster, tmp_path):
    secured = SecuredCluster(start_cluster(tls=True))
    cluster, authority = secured.cluster, secured.tls_directory
    run_driftless("certificates", "create", "--authority", authority, "--output", tmp_path / "leaked")
    cluster.kill_processes("etcd-0")
    process = cluster.get_process("etcd-0")
    cluster.update_process("etcd-0", argv=[*process["argv"], f"--client-crl-file={authority / 'ca.crl'}"])
    cluster.start_processes("etcd-0")

    def can_reach_etcd(tls_directory):
        context = create_context(secured, tls_directory)
        return can_get(Client(f"https://{process['address']}", ssl_context=context), "/version")

    wait_until(lambda: can_reach_etcd(tmp_path / "leaked"), "etcd accepts the certificate")
    revoke_certificate(secured, tmp_path / "leaked/member.crt")
    assert not can_reach_etcd(tmp_path / "leaked")
    assert can_reach_etcd(authority)


def test_damaged_list_keeps_the_revocations_and_stops_a_start(private_secured, leaked_directory):
    cluster = private_secured.cluster
    context = create_context(private_secured, leaked_directory)
    revoke_certificate(private_secured, leaked_directory / "member.crt")
    wait_until(lambda: not can_get(Client(cluster.urls[0], ssl_context=context), "/v1/keys"), "it is refused")

    list_path = private_secured.tls_directory / "ca.crl"
    shutil.copy(list_path, leaked_directory / "intact.crl")
    list_path.write_text("damaged")
    wait_until(
        lambda: "only the earlier revocations" in cluster.read_log("gateway-0"), "the damage is logged"
    )
    assert not can_get(Client(cluster.urls[0], ssl_context=context), "/v1/keys")
    for result in (
        revoke_certificate(private_secured, leaked_directory / "member.crt", check=False),
        cluster.run_command("status", "--tls-directory", private_secured.tls_directory, check=False),
    ):
        assert result.returncode != 0
        assert "ca.crl is not a" in result.stderr
    shutil.copy(leaked_directory / "intact.crl", list_path)


def test_certificate_of_another_authority_is_not_revoked(secured, tmp_path):
    run_driftless("certificates", "create", "--authority", tmp_path, "--output", tmp_path)
    content = (secured.tls_directory / "ca.crl").read_bytes()
    for path in (tmp_path / "member.crt", tmp_path / "missing.crt", secured.tls_directory / "ca.crt"):
        result = revoke_certificate(secured, path, check=False)
        assert result.returncode != 0
        assert str(path) in result.stderr
    assert (secured.tls_directory / "ca.crl").read_bytes() == content

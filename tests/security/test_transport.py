"""TLS, listening beyond loopback, and requests from foreign web pages."""

import os
import socket
import ssl

import pytest
from support.binary import run_driftless
from support.client import CONNECTION_ERRORS, Client

pytestmark = pytest.mark.xdist_group("transport")


@pytest.fixture(scope="module")
def plain_cluster(start_module_cluster):
    return start_module_cluster(shards=1)


@pytest.fixture
def foreign_tls_directory(tmp_path):
    run_driftless(
        "certificates",
        "create",
        "--authority",
        tmp_path / "ca",
        "--output",
        tmp_path / "tls",
        "--host",
        "a.example,192.0.2.1",
    )
    return tmp_path / "tls"


def check_handshake_is_refused(context, port):
    connection = socket.create_connection(("127.0.0.1", port), timeout=30)
    with (
        pytest.raises(ssl.SSLError, match="alert"),
        context.wrap_socket(connection, server_hostname="127.0.0.1") as stream,
    ):
        stream.recv(1)


@pytest.mark.parametrize("has_foreign_certificate", [False, True])
def test_internal_ports_refuse_clients_without_member_certificate(
    secured, foreign_tls_directory, has_foreign_certificate
):
    context = secured.create_ssl_context()
    if has_foreign_certificate:
        context.load_cert_chain(foreign_tls_directory / "member.crt", foreign_tls_directory / "member.key")
    for process in secured.cluster.read_manifest()["processes"]:
        for port in process["ports"][1 if process["role"] == "gateway" else 0 :]:
            check_handshake_is_refused(context, port)


def test_commands_trust_the_bundle_file_of_the_system(secured):
    arguments = ("status", "--url", secured.cluster.urls[0], "--api-key", secured.admin_secret)
    assert "TLS handshake failed" in run_driftless(*arguments, check=False).stderr
    run_driftless(*arguments, env=os.environ | {"SSL_CERT_FILE": str(secured.tls_directory / "ca.crt")})


def create_metrics_context(secured, authority_directory, output_directory):
    run_driftless(
        "certificates",
        "create",
        "--metrics-only",
        "--authority",
        authority_directory,
        "--output",
        output_directory,
    )
    context = secured.create_ssl_context()
    context.load_cert_chain(output_directory / "metrics.crt", output_directory / "metrics.key")
    return context


def test_metrics_certificate_reads_only_metrics(secured, tmp_path):
    authority_directory = next(secured.cluster.directory.rglob("ca.key")).parent
    context = create_metrics_context(secured, authority_directory, tmp_path / "own")
    foreign_context = create_metrics_context(secured, tmp_path / "authority", tmp_path / "foreign")
    for process in secured.cluster.read_manifest()["processes"]:
        http_ports = {"etcd": [], "gateway": process["ports"][:1]}.get(process["role"], process["ports"][1:])
        for port in process["ports"]:
            url = f"https://127.0.0.1:{port}"
            if port in http_ports:
                assert b"driftless_" in Client(url, ssl_context=context).send_request("GET", "/metrics").body
            check_handshake_is_refused(foreign_context if port in http_ports else context, port)

    client = Client(secured.cluster.urls[0], ssl_context=context)
    paths = client.send_request("GET", "/openapi.json").expect_json()["paths"]
    for path in filter(lambda path: path.startswith("/v1/"), paths):
        for method in paths[path].keys() & {"get", "put", "post", "delete"}:
            client.send_request(method.upper(), path).expect_error(403)


def test_gateway_with_tls_refuses_plain_http(secured):
    with pytest.raises(CONNECTION_ERRORS):
        Client(secured.cluster.urls[0].replace("https", "http")).send_request("GET", "/healthz")


def test_foreign_certificate_is_not_an_administrator(secured, foreign_tls_directory):
    credentials = ("--tls-directory", foreign_tls_directory, "--ca-file", secured.tls_directory / "ca.crt")
    assert secured.cluster.run_command("key", "list", *credentials, check=False).returncode != 0


def test_client_verifies_authority_and_host_name(secured):
    result = secured.cluster.run_command("status", "--api-key", secured.admin_secret, check=False)
    assert result.returncode != 0 and "TLS handshake failed" in result.stderr
    # This name resolves to 127.0.0.1, but the certificate does not list it.
    url = secured.cluster.urls[0].replace("127.0.0.1", "127.1")
    result = run_driftless("status", "--url", url, "--tls-directory", secured.tls_directory, check=False)
    assert result.returncode != 0 and "mismatch" in result.stderr


def test_machine_directory_has_private_key_and_no_authority_key(foreign_tls_directory):
    assert sorted(path.name for path in foreign_tls_directory.iterdir()) == [
        "ca.crl",
        "ca.crt",
        "member.crt",
        "member.key",
    ]
    assert (foreign_tls_directory / "member.key").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    "arguments",
    [
        "node --listen 0.0.0.0:0 --controllers 127.0.0.1:0",
        "node --listen 127.0.0.1:0 --metrics-listen [::]:0 --controllers 127.0.0.1:0",
        "gateway --listen 0.0.0.0:0 --rpc-listen 127.0.0.1:0 --controllers 127.0.0.1:0",
        "gateway --listen 127.0.0.1:0 --rpc-listen 0.0.0.0:0 --controllers 127.0.0.1:0",
        "controller --listen 0.0.0.0:0 --etcd http://127.0.0.1:0",
    ],
)
def test_listening_beyond_loopback_needs_tls_or_insecure(tmp_path, arguments):
    result = run_driftless(*arguments.split(), "--name", "a", "--data-directory", tmp_path, check=False)
    assert result.returncode != 0 and "--insecure" in result.stderr


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "https://foreign.example"},
        {"Origin": "null"},
        {"Origin": "http://127.0.0.1:1"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Sec-Fetch-Site": "same-site"},
        {
            "Host": "rebound.example:7700",
            "Origin": "http://rebound.example:7700",
            "Sec-Fetch-Site": "same-origin",
        },
        {"Host": "127.0.0.1.rebound.example"},
    ],
    ids=str,
)
def test_loopback_cluster_refuses_foreign_pages(plain_cluster, headers):
    client = plain_cluster.client
    client.send_request("POST", "/v1/bulk", {"id": "forged", "text": "forged"}, headers).expect_error(403)
    client.send_request("GET", "/v1/cluster", None, headers).expect_error(403)
    client.send_request("GET", "/v1/passages/forged").expect_error(404)


def test_foreign_link_opens_only_the_dashboard(plain_cluster):
    headers = {"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "navigate", "Sec-Fetch-Dest": "document"}
    assert plain_cluster.client.send_request("GET", "/", None, headers).status == 200
    for path in (
        "/v1/erasures/0123456789abcdef",
        "/v1/export/passages?shard=0",
        "/v1/passages/a",
        "/metrics",
    ):
        plain_cluster.client.send_request("GET", path, None, headers).expect_error(403)


@pytest.mark.parametrize("host", ["localhost:7700", "127.0.0.1", "[::1]:7700", "[::1]"])
def test_loopback_cluster_accepts_its_own_page(plain_cluster, host):
    headers = {"Host": host, "Origin": f"http://{host}"}
    plain_cluster.client.send_request("POST", "/v1/search", {"query": "audit"}, headers).expect_json()

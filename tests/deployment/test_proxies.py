"""What load balancers and HTTP tools send, and the example settings behind real proxies."""

import contextlib
import gzip
import importlib
import json
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from support.binary import REPOSITORY, run_driftless
from support.client import CONNECTION_ERRORS, Client, encode_json_lines, make_passage_path
from support.corpus import write_passages
from support.proxy import TcpProxy
from support.secured import SecuredCluster
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("proxies")

GZIP = {"Content-Encoding": "gzip"}


@pytest.fixture(scope="module")
def secured(start_module_cluster):
    return SecuredCluster(start_module_cluster(tls=True))


def get_proxy_address(secured):
    return f"127.0.0.1:{secured.cluster.base_port + 90}"


def connect_to_proxy(secured):
    return Client(
        f"https://{get_proxy_address(secured)}",
        headers={"Authorization": f"Bearer {secured.admin_secret}"},
        ssl_context=secured.create_ssl_context(),
    )


@pytest.fixture
def gateway_links(secured):
    """The links from the load balancer to each gateway."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(TcpProxy(url.removeprefix("https://"))) for url in secured.cluster.urls]


@pytest.fixture
def unready_address(secured):
    """The host and port of a TLS server that answers every request with a 503."""

    class Handler(BaseHTTPRequestHandler):
        def refuse_request(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_error(503)

        do_GET = do_POST = refuse_request

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(secured.tls_directory / "member.crt", secured.tls_directory / "member.key")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever).start()
        yield server.server_address
        server.shutdown()


def map_gateways(gateway_links):
    return {f"search{index}:7700": link.address for index, link in enumerate(gateway_links)}


def check_writes_are_not_repeated(secured, gateway_links, id_prefix):
    """A write whose response is lost gets no status or a 502. A repetition would get a 412."""
    client = connect_to_proxy(secured)
    for method, body, condition in [("PUT", {"text": "x"}, "If-None-Match"), ("DELETE", None, "If-Match")]:
        statuses = []
        for link_index, link in enumerate(gateway_links):
            for _ in gateway_links:  # Opens a connection to each gateway.
                client.send_request("GET", "/readyz")
            link.lose_next_responses()
            for write_index in range(len(gateway_links)):
                passage_id = f"{id_prefix}/../{link_index}%{write_index}"
                try:
                    response = client.send_request(
                        method, make_passage_path(passage_id), body, {condition: "*"}
                    )
                    statuses.append(response.status)
                except CONNECTION_ERRORS:
                    statuses.append(502)
                assert (secured.admin.get_passage(passage_id) is not None) == (method == "PUT")
        assert set(statuses) == {200, 502}


def check_proxy(secured, tmp_path):
    url = f"https://{get_proxy_address(secured)}"
    client = Client(url, ssl_context=secured.create_ssl_context())

    def is_ready():
        try:
            return client.send_request("GET", "/readyz").status == 200
        except CONNECTION_ERRORS:
            return False

    wait_until(is_ready, "the proxy forwards requests")
    client.send_request("GET", "/v1/cluster").expect_error(401)
    flags = ("--url", url, "--api-key", secured.admin_secret, "--ca-file", secured.tls_directory / "ca.crt")
    passages = [{"id": f"{tmp_path.name}-{index}", "text": "notice " * 3000} for index in range(100)]
    run_driftless("load", write_passages(tmp_path / "passages.jsonl", passages), *flags)
    assert secured.admin.get_passage(passages[-1]["id"])


@pytest.mark.parametrize(
    "check", ["option httpchk GET /readyz", "option httpchk", "option httpchk HEAD /healthz"]
)
def test_haproxy_finds_the_gateways_healthy(
    secured, gateway_links, start_program, adapt_example, tmp_path, check
):
    stats_address = f"127.0.0.1:{secured.cluster.base_port + 91}"
    replacements = {
        "listen driftless": f"listen stats\n bind {stats_address}\n mode http\n stats uri /\nlisten driftless",
        "bind :443": f"bind {get_proxy_address(secured)}",
        " port 7702": "",
        " crt /etc/haproxy/driftless/metrics.pem": "",
        "/etc/haproxy/driftless": secured.tls_directory,
        "option httpchk GET /readyz": check,
    }
    start_program("haproxy", "-f", adapt_example("haproxy.cfg", replacements | map_gateways(gateway_links)))
    check_proxy(secured, tmp_path)
    stats = Client(f"http://{stats_address}")
    wait_until(lambda: stats.send_request("GET", "/;csv").body.count(b"L7OK,200") == 2, "both checks pass")
    check_writes_are_not_repeated(secured, gateway_links, tmp_path.name)


def test_haproxy_closes_the_connections_of_an_unready_gateway(
    secured, gateway_links, unready_address, start_program, adapt_example, tmp_path
):
    replacements = {
        "bind :443": f"bind {get_proxy_address(secured)}",
        " port 7702": "",
        " crt /etc/haproxy/driftless/metrics.pem": "",
        "/etc/haproxy/driftless": secured.tls_directory,
    }
    start_program("haproxy", "-f", adapt_example("haproxy.cfg", replacements | map_gateways(gateway_links)))
    check_proxy(secured, tmp_path)
    client = connect_to_proxy(secured)
    client.send_request("GET", "/healthz").expect_json()
    for link in gateway_links:  # The open connection keeps its target, and the checks get the new one.
        link.target = unready_address

    def is_disconnected():
        try:
            return client.send_request("GET", "/healthz").status != 200
        except CONNECTION_ERRORS:
            return True

    wait_until(is_disconnected, "HAProxy closes the connection")


def test_haproxy_checks_readiness_on_the_metrics_port(start_cluster, start_program, adapt_example, tmp_path):
    cluster = start_cluster(tls=True, shards=1, gateways=1)
    stats_port, proxy_port, metrics_port, closed_port = (
        cluster.base_port + offset for offset in range(90, 94)
    )
    cluster.kill_processes("gateway-0")
    argv = cluster.get_process("gateway-0")["argv"]
    cluster.update_process("gateway-0", argv=[*argv, f"--metrics-listen=127.0.0.1:{metrics_port}"])
    cluster.start_processes("gateway-0")
    tls_directory = tmp_path / "tls"
    authority_directory = next(cluster.directory.rglob("ca.key")).parent
    run_driftless(
        "certificates",
        "create",
        "--metrics-only",
        "--authority",
        authority_directory,
        "--output",
        tls_directory,
    )
    (tls_directory / "metrics.pem").write_bytes(
        b"".join((tls_directory / name).read_bytes() for name in ("metrics.crt", "metrics.key"))
    )
    # The API's port accepts nothing, as during a burst of handshakes.
    replacements = {
        "listen driftless": f"listen stats\n bind 127.0.0.1:{stats_port}\n mode http\n stats uri /\nlisten driftless",
        "bind :443": f"bind 127.0.0.1:{proxy_port}",
        "/etc/haproxy/driftless": tls_directory,
        "port 7702": f"port {metrics_port}",
        "search0:7700": f"127.0.0.1:{closed_port}",
        "server search1 search1:7700": "",
    }
    start_program("haproxy", "-f", adapt_example("haproxy.cfg", replacements))

    def has_check_result(result):
        with contextlib.suppress(*CONNECTION_ERRORS):
            return result in Client(f"http://127.0.0.1:{stats_port}").send_request("GET", "/;csv").body

    wait_until(lambda: has_check_result(b"L7OK,200"), "the check passes")
    names = [process["name"] for process in cluster.read_manifest()["processes"]]
    cluster.kill_processes(*(name for name in names if name != "gateway-0"))
    wait_until(lambda: has_check_result(b"L7STS,503"), "the check fails without the cluster")


@pytest.fixture
def nginx(secured, gateway_links, start_program, adapt_example, tmp_path):
    replacements = {
        "listen 443": f"listen {get_proxy_address(secured)}",
        "/etc/nginx/driftless/server": secured.tls_directory / "member",
        "/etc/nginx/driftless": secured.tls_directory,
    }
    site_path = adapt_example("nginx.conf", replacements | map_gateways(gateway_links))
    directories = "".join(
        f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (tmp_path / "main.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events {} "
        f"http {{ access_log off; {directories} include {site_path}; }}"
    )
    start_program("nginx", "-e", "stderr", "-p", tmp_path, "-c", tmp_path / "main.conf")
    check_proxy(secured, tmp_path)


def test_nginx_repeats_no_write(nginx, secured, gateway_links, tmp_path):
    check_writes_are_not_repeated(secured, gateway_links, tmp_path.name)


def test_clients_reach_an_id_with_parent_directories_through_nginx(nginx, secured, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "clients/python/src")
    driftless = importlib.import_module("driftless")
    url, ca_file = f"https://{get_proxy_address(secured)}", secured.tls_directory / "ca.crt"
    flags = ["--url", url, "--ca-file", ca_file, "--api-key", secured.admin_secret]
    (tmp_path / "a/b/c").mkdir(parents=True)
    (tmp_path / "lease.txt").write_text("A clause.")
    path = "../../../lease.txt"
    run_driftless("load", "--documents", path, *flags, cwd=tmp_path / "a/b/c")
    assert run_driftless("document", path, "--text", *flags).stdout.strip() == "A clause."
    with driftless.Client(
        url, api_key=secured.admin_secret, ssl_context=secured.create_ssl_context()
    ) as client:
        assert client.get_passage(f"{path}#0").text == "A clause."
        client.put_passage(f"{path}#0", "Another clause.")
        assert secured.admin.get_passage(f"{path}#0")["text"] == "Another clause."
        client.delete_passage(f"{path}#0")
    assert secured.admin.get_passage(f"{path}#0") is None


def test_nginx_forwards_an_id_with_parent_directories_in_the_query(nginx, secured):
    client, encoded_id = connect_to_proxy(secured), "..%2F..%2F..%2Fx.txt"
    client.send_request("PUT", f"/v1/passage?id={encoded_id}", {"text": "A clause."}).expect_json()
    assert client.send_request("GET", f"/v1/passage?id={encoded_id}").expect_json()["id"] == "../../../x.txt"
    # nginx refuses a path above its root before it reads any setting, so the request has no effect.
    assert client.send_request("DELETE", f"/v1/passages/{encoded_id}").status == 400
    assert secured.admin.get_passage("../../../x.txt")["text"] == "A clause."


def test_nginx_moves_searches_away_from_a_dead_gateway(nginx, secured, gateway_links):
    client = connect_to_proxy(secured)
    gateway_links[0].lose_next_responses()
    gateway_links[0].shutdown()
    gateway_links[0].server_close()
    for _ in gateway_links:
        assert client.send_request("GET", "/v1/cluster").status == 200
    assert all(client.search("notice")["hits"] for _ in range(4))


def test_nginx_moves_searches_away_from_an_unready_gateway(nginx, secured, gateway_links, unready_address):
    client = connect_to_proxy(secured)
    gateway_links[0].target = unready_address
    gateway_links[0].lose_next_responses()
    assert all(client.search("notice")["hits"] for _ in range(12))


def test_nginx_uses_a_gateway_that_has_returned_while_all_are_marked_as_failed(nginx, secured, gateway_links):
    client = connect_to_proxy(secured)
    for link in gateway_links:
        link.is_disconnected = True
    assert [client.send_request("GET", "/v1/cluster").status for _ in range(6)] == [502] * 6
    gateway_links[0].is_disconnected = False
    assert all(client.search("notice")["hits"] for _ in range(4))


def test_nginx_accepts_a_header_as_long_as_a_token_with_many_groups(nginx, secured):
    response = connect_to_proxy(secured).send_request("GET", "/v1/cluster", None, {"X-Padding": "x" * 30_000})
    assert response.status == 200


def test_nginx_avoids_a_paused_gateway(nginx, secured, gateway_links):
    held_requests, is_resumed = [], threading.Event()

    def search():
        return connect_to_proxy(secured).search("notice")["hits"]

    def occupy_paused_gateway():
        while not held_requests and not is_resumed.is_set():
            search()

    for _ in gateway_links:  # Opens a connection to each gateway, since a handshake would time out.
        search()
    gateway_links[0].on_request = lambda data: (held_requests.append(data), is_resumed.wait())
    with ThreadPoolExecutor(2) as executor:
        try:
            executor.submit(occupy_paused_gateway)
            wait_until(lambda: held_requests, "a search reaches the paused gateway")
            assert all(executor.submit(search).result(30) for _ in range(10))
            assert len(held_requests) == 1
        finally:
            is_resumed.set()


def test_head_is_a_get_without_the_body(secured):
    for client, path in [
        (secured.connect(), "/"),
        (secured.connect(), "/v1/keys"),
        (secured.admin, "/v1/keys"),
    ]:
        head, get = client.send_request("HEAD", path), client.send_request("GET", path)
        assert (head.status, int(head.headers["Content-Length"])) == (get.status, len(get.body))


def test_options_lists_the_methods_without_a_key(secured):
    response = secured.connect().send_request("OPTIONS", "/v1/keys")
    assert response.status == 200 and set(response.headers["Allow"].split(", ")) == {
        "GET",
        "HEAD",
        "POST",
        "OPTIONS",
    }
    secured.connect().send_request("OPTIONS", "/v1/unknown").expect_error(404)


@pytest.mark.parametrize("headers", [GZIP, {}], ids=str)
def test_gzip_body_is_decompressed(secured, sample_passages, headers):
    members = [
        gzip.compress(encode_json_lines(part)) for part in (sample_passages[:700], sample_passages[700:])
    ]
    assert secured.admin.send_bulk(b"".join(members), headers).expect_json()["acknowledged"] == len(
        sample_passages
    )
    body = gzip.compress(json.dumps({"query": sample_passages[-1]["text"], "timeout_ms": 30_000}).encode())
    hits = secured.admin.send_request("POST", "/v1/search", body, headers).expect_json()["hits"]
    assert hits and hits == secured.admin.search(sample_passages[-1]["text"])["hits"]


def test_bad_compressed_body_writes_nothing(secured):
    line = encode_json_lines([{"id": "refused", "text": "notice"}])
    for body, headers, status, expected_text in [
        (gzip.compress(line)[:-4], GZIP, 400, "truncated"),
        (gzip.compress(line) + line, GZIP, 400, "not gzip"),
        (line, GZIP, 400, "not gzip"),
        (gzip.compress(line + b"\n" * (65 << 20)), GZIP, 413, "decompressed"),
        (line, {"Content-Encoding": "br"}, 415, "gzip"),
    ]:
        assert expected_text in secured.admin.send_bulk(body, headers).expect_error(status)
    assert secured.admin.get_passage("refused") is None

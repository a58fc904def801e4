"""No command reports success after a failure, or waits without an end."""

import subprocess
from http.server import BaseHTTPRequestHandler

import pytest
from support.binary import BINARY, run_driftless
from support.http_server import serve_http
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, nodes=2, replicas=1, gateways=1, controllers=1)


def test_lost_output_is_a_failure(cluster):
    for arguments in (
        ["search", "rent"],
        ["status"],
        ["status", "--help"],
        ["key", "create", "root", "--role=admin"],
    ):
        with open("/dev/full", "w") as full_disk:
            command = [BINARY, *arguments, "--url", cluster.urls[0]]
            result = subprocess.run(command, stdout=full_disk, stderr=subprocess.PIPE, text=True)
        assert result.returncode == 1 and "standard output" in result.stderr, arguments


def test_lost_diagnostic_does_not_stop_a_load(cluster, tmp_path):
    (tmp_path / "a.jsonl").write_text('bad line\n{"id": "a", "text": "rent"}\n')
    with open("/dev/full", "w") as full_disk:
        result = subprocess.run(
            [BINARY, "load", tmp_path / "a.jsonl", "--url", cluster.urls[0]], stderr=full_disk
        )
    assert result.returncode == 1 and cluster.client.get_passage("a")


@pytest.mark.parametrize("status", [200, 301])
def test_page_of_a_proxy_is_no_answer(status):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(status)

    with serve_http(Handler) as url:
        result = run_driftless("search", "rent", "--json", "--url", url, check=False)
    assert (result.returncode, result.stdout) == (1, "")


def test_last_line_of_a_search_says_that_it_is_partial(cluster):
    def search_until_partial():
        output = cluster.run_command("search", "rent", check=False).stdout
        return "partial: true" in output and output

    cluster.kill_processes("node-0")
    assert wait_until(search_until_partial, "the answer is partial").endswith("partial: true\n")


def test_dry_run_gives_up_on_a_paused_gateway(cluster):
    cluster.pause_processes("gateway-0")
    result = cluster.run_command("delete", "--filter", "client=acme", "--dry-run", check=False, timeout_s=150)
    assert result.returncode == 1


def test_mistyped_authority_replaces_no_certificate(tmp_path):
    def read_files():
        return {path: path.is_file() and path.read_bytes() for path in tmp_path.rglob("*")}

    run_driftless("certificates", "create", "--authority=authority", "--output=tls", cwd=tmp_path)
    files = read_files()
    result = run_driftless(
        "certificates", "create", "--authority=typo", "--output=tls", cwd=tmp_path, check=False
    )
    assert result.returncode == 1 and "--authority" in result.stderr and read_files() == files

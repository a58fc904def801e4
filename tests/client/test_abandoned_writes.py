"""A write that a proxy delays or repeats undoes no later write of our own clients."""

import contextlib
import json
import socket
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
from driftless import (
    BulkError,
    Client,
    Deletion,
    Document,
    Passage,
    RequestError,
    UnavailableError,
    UnknownOutcomeError,
)
from support.binary import BINARY, REPOSITORY, run_driftless
from support.client import Client as DirectClient

pytestmark = pytest.mark.xdist_group("abandoned_writes")


class ProxyHandler(BaseHTTPRequestHandler):
    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = (self.command, self.path, body, dict(self.headers))
        has_fault = self.command != "GET" and self.server.faults
        response = (self.server.faults.pop(0) if has_fault else self.server.forward_request)(request)
        status, content = (504, b"") if response is None else (response.status, response.body)
        self.send_response(status)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request


class FaultProxy(ThreadingHTTPServer):
    """Passes each write to the next function in faults, if any. It returns a response, or None for a 504."""

    def __init__(self, gateway_url):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.gateway_url = gateway_url
        self.faults = []

    def forward_request(self, request):
        with contextlib.closing(DirectClient(self.gateway_url)) as gateway:
            return gateway.send_request(*request)

    def answer_next_write(self, status, reply):
        self.faults.append(lambda _: SimpleNamespace(status=status, body=json.dumps(reply).encode()))

    def delay_next_write(self):
        """Return a function that delivers it."""
        requests = []
        self.faults.append(requests.append)
        return lambda: self.forward_request(requests.pop())


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


@pytest.fixture
def proxy(cluster):
    cluster.client.load_passages(
        [{"id": each["id"], "delete": True} for each in cluster.client.list_passages()]
    )
    cluster.client.put_passage("a#0", "First.", {"document": "a", "matter": 7})
    with FaultProxy(cluster.urls[0]) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def client(proxy, both_clients):
    with Client(proxy.url, retry_timeout_s=0) as client:
        yield client


WRITES = {
    "put": lambda client, text: client.put_passage("a#0", text, {"document": "a", "matter": 7}),
    "delete": lambda client, _: client.delete_passage("a#0"),
    "bulk": lambda client, text: client.write_passages([Deletion("b"), Passage("a#0", text, {"matter": 7})]),
    "document": lambda client, text: client.write_documents([Document("a", text)]),
    "update": lambda client, text: client.update_passages({"matter": 7}, set={"note": text}),
    "filtered_delete": lambda client, _: client.delete_passages({"matter": 7}),
}


@pytest.mark.parametrize(
    ("abandoned_write", "later_write"),
    [
        ("put", "delete"),
        ("put", "document"),
        ("put", "filtered_delete"),
        ("delete", "bulk"),
        ("bulk", "put"),
        ("document", "delete"),
        ("document", "document"),
        ("update", "update"),
        ("filtered_delete", "put"),
    ],
)
def test_abandoned_write_does_not_undo_a_later_one(cluster, proxy, client, abandoned_write, later_write):
    deliver_write = proxy.delay_next_write()
    with pytest.raises((UnknownOutcomeError, BulkError)):
        WRITES[abandoned_write](client, "Abandoned.")
    WRITES[later_write](client, "Later.")
    expected_passages = list(cluster.client.list_passages())
    deliver_write()
    assert list(cluster.client.list_passages()) == expected_passages


@pytest.mark.parametrize("abandoned_write", WRITES)
def test_cancellation_does_not_apply_the_abandoned_write(cluster, proxy, client, abandoned_write):
    expected_passages = list(cluster.client.list_passages())
    deliver_write = proxy.delay_next_write()
    with pytest.raises((UnknownOutcomeError, BulkError)):
        WRITES[abandoned_write](client, "Abandoned.")
    assert client.delete_passages({"matter": 8}) == 0
    deliver_write()
    assert list(cluster.client.list_passages()) == expected_passages


def test_later_write_waits_for_the_cancellation_only_if_it_overlaps(proxy, client):
    proxy.delay_next_write()
    with pytest.raises(UnknownOutcomeError) as raised:
        client.put_passage("a#0", "Abandoned.")
    client.put_passage("b", "Unrelated.")
    proxy.delay_next_write()
    with pytest.raises(UnavailableError, match="cannot cancel"):
        client.delete_passage("a#0")
    assert client.get_passage("a#0").text == "First."
    client.delete_passage("a#0")
    with pytest.raises(RequestError, match="status=412"):
        client.put_passage("a#0", "Abandoned.", idempotency_key=raised.value.idempotency_key)


@pytest.mark.parametrize("program", ["python", "command_line"])
def test_killed_client_resets_the_connection_of_its_request(program):
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(120)
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        commands = {
            "python": [
                sys.executable,
                "-Bc",
                f"import driftless; driftless.Client('{url}').delete_passage('a')",
            ],
            "command_line": [BINARY, "delete", "--filter", "matter=7", "--url", url],
        }
        with subprocess.Popen(commands[program], cwd=REPOSITORY / "clients/python/src") as process:
            try:
                connection, _ = server.accept()
                assert connection.recv(65536)
            finally:
                process.kill()
        with connection, pytest.raises(ConnectionResetError):
            connection.recv(65536)


def lose_next_reply(cluster, proxy):
    """The next write is applied, another client adds a match, and the reply is lost."""

    def apply_write(request):
        proxy.forward_request(request).expect_json()
        cluster.client.put_passage("later", "Later.", {"matter": 7})

    proxy.faults.append(apply_write)


@pytest.mark.parametrize(
    ("method", "options"), [("delete_passages", {}), ("update_passages", {"set": {"matter": 8}})]
)
def test_change_by_filter_is_repeated_with_the_key_of_its_error(cluster, proxy, client, method, options):
    lose_next_reply(cluster, proxy)
    with pytest.raises(UnknownOutcomeError) as raised:
        getattr(client, method)({"matter": 7}, **options)
    assert (
        getattr(client, method)({"matter": 7}, **options, idempotency_key=raised.value.idempotency_key) == 1
    )
    assert client.get_passage("later").metadata == {"matter": 7}


@pytest.mark.parametrize("arguments", [["delete"], ["update", "--set", "matter=8"]], ids=str)
def test_command_repeats_a_change_by_filter_under_one_key(cluster, proxy, arguments):
    lose_next_reply(cluster, proxy)
    assert run_driftless(*arguments, "--filter", "matter=7", "--url", proxy.url).stdout.startswith(
        "1 passages"
    )
    assert cluster.client.get_passage("later")["metadata"] == {"matter": 7}


def test_commands_report_an_earlier_attempt_with_an_unknown_outcome(proxy):
    error = {"line": 1, "status": 403, "code": "forbidden", "message": "refused"}
    for arguments, status, reply, expected_message in (
        (["load", "-"], 200, {"acknowledged": 0, "errors": [error]}, "an earlier attempt may have applied"),
        (["delete", "--filter", "matter=7"], 403, {"error": error}, "some matches may have been changed"),
    ):
        proxy.delay_next_write()
        proxy.answer_next_write(status, reply)
        result = run_driftless(
            *arguments, "--url", proxy.url, input='{"id": "a", "text": "Rent."}', check=False
        )
        assert result.returncode == 1 and expected_message in result.stderr


def test_load_names_the_files_after_a_failed_request(proxy, tmp_path):
    # The second line starts another request, which waits for the first.
    (tmp_path / "first.jsonl").write_text(('{"id": "a", "text": "Rent."}'.ljust(2**21) + "\n") * 2)
    (tmp_path / "second.jsonl").write_text('{"id": "b", "text": "Rent."}')
    proxy.answer_next_write(403, {"error": {"code": "forbidden", "message": "refused"}})
    result = run_driftless(
        "load", "first.jsonl", "second.jsonl", "--url", proxy.url, cwd=tmp_path, check=False
    )
    assert result.returncode == 1 and "second.jsonl: not loaded" in result.stderr


def test_delayed_conditional_put_without_a_key_does_not_undo_a_delete(cluster, proxy):
    path = "/v1/passages/p"
    etag = cluster.client.send_request("PUT", path, {"text": "First."}).headers["ETag"]
    deliver_write = proxy.delay_next_write()
    with contextlib.closing(DirectClient(proxy.url)) as client:
        assert client.send_request("PUT", path, {"text": "Abandoned."}, {"If-Match": etag}).status == 504
    cluster.client.delete_passage("p")
    deliver_write().expect_error(412)
    assert cluster.client.get_passage("p") is None


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [({"Idempotency-Key": "retried-put"}, 200), ({"If-None-Match": "*"}, 412)],
    ids=["key", "condition"],
)
def test_put_with_a_key_or_condition_that_a_proxy_retries_undoes_no_later_one(
    cluster, proxy, headers, expected_status
):
    def retry_write(request):
        proxy.forward_request(request).expect_json()
        cluster.client.put_passage("p", "Later.")
        return proxy.forward_request(request)

    proxy.faults.append(retry_write)
    with contextlib.closing(DirectClient(proxy.url)) as client:
        response = client.send_request("PUT", "/v1/passages/p", {"text": "First."}, headers)
    assert response.status == expected_status
    assert cluster.client.get_passage("p")["text"] == "Later."


def test_put_of_the_python_client_that_a_proxy_retries_undoes_no_later_one(cluster, proxy, client):
    def retry_write(request):
        proxy.forward_request(request)
        cluster.client.put_passage("p", "Later.")
        return proxy.forward_request(request)

    proxy.faults.append(retry_write)
    client.put_passage("p", "First.")
    assert cluster.client.get_passage("p")["text"] == "Later."

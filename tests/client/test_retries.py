"""The Python client's retries, through a proxy that loses or replaces the replies of a real gateway."""

import contextlib
import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from driftless import BulkError, Client, DriftlessError, Passage, UnknownOutcomeError
from support.client import Client as DirectClient

pytestmark = [pytest.mark.xdist_group("client_retries"), pytest.mark.usefixtures("both_clients")]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


@contextlib.contextmanager
def start_proxy(cluster, actions):
    """Yield the proxy's URL. Request n is forwarded, and actions[n](reply) gives (status, body) or None.

    None closes the connection without a reply. Requests beyond the actions get the gateway's reply.
    """
    remaining_actions = iter(actions)

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            headers = {"Idempotency-Key": self.headers["Idempotency-Key"]}
            with contextlib.closing(DirectClient(cluster.urls[0])) as gateway:
                reply = gateway.send_request(self.command, self.path, body, headers).expect_json()
            if (response := next(remaining_actions, lambda reply: (200, reply))(reply)) is not None:
                self.send_response(response[0])
                self.send_header("Retry-After", "1")
                self.end_headers()
                self.wfile.write(json.dumps(response[1]).encode())

        do_PUT = do_POST = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def lose_reply(_):
    return None


def make_failure(status):
    return lambda _: (status, {"error": {"code": "injected", "message": "injected failure"}})


def make_line_failure(line, status):
    error = {"line": line, "status": status, "code": "injected", "message": "injected failure"}
    return lambda reply: (200, {"acknowledged": reply["acknowledged"] - 1, "errors": [error]})


@pytest.mark.parametrize("is_bulk", [False, True])
def test_a_repeated_write_does_not_undo_a_later_one(cluster, is_bulk):
    def overwrite_and_lose_reply(_):
        cluster.client.put_passage("raced", "later write")

    with start_proxy(cluster, [overwrite_and_lose_reply, make_failure(503)]) as url, Client(url) as client:
        if is_bulk:
            assert client.write_passages([Passage("raced", "first write")]) == 1
        else:
            client.put_passage("raced", "first write")
    assert cluster.client.get_passage("raced")["text"] == "later write"


def test_waits_for_retry_after(cluster):
    with start_proxy(cluster, [make_failure(429)]) as url, Client(url) as client:
        start_time = time.monotonic()
        client.put_passage("delayed", "text")
        assert time.monotonic() - start_time >= 1


def test_a_rejection_after_a_lost_reply_is_an_unknown_outcome(cluster):
    with start_proxy(cluster, [lose_reply, make_failure(401)]) as url, Client(url) as client:
        with pytest.raises(UnknownOutcomeError) as raised:
            client.put_passage("unknown", "text")
        version = cluster.client.get_passage("unknown")["version"]
        assert client.put_passage("unknown", "text", idempotency_key=raised.value.idempotency_key) == version


@pytest.mark.parametrize("status", [401, 429])
def test_a_failed_repetition_leaves_the_outcome_unknown(cluster, status):
    with (
        start_proxy(cluster, [lose_reply, make_failure(status)]) as url,
        Client(url, retry_timeout_s=0) as client,
    ):
        for _ in range(2):
            with pytest.raises(UnknownOutcomeError):
                client.put_passage("repeated", "text", idempotency_key=f"repeated-{status}")


@pytest.mark.parametrize("status", [401, 429])
@pytest.mark.parametrize(
    ("method", "arguments"), [("put_passage", ("keyed", "text")), ("delete_passages", ({"matter": 9},))]
)
def test_a_callers_key_without_a_final_reply_has_an_unknown_outcome(cluster, method, arguments, status):
    cluster.client.put_passage("keyed", "text", {"matter": 9})

    def check_repetition(url):
        with Client(url, retry_timeout_s=0) as client, pytest.raises(UnknownOutcomeError):
            getattr(client, method)(*arguments, idempotency_key=f"keyed-{status}")

    with start_proxy(cluster, [make_failure(status)]) as url:
        check_repetition(url)
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        check_repetition(f"http://127.0.0.1:{refusing_socket.getsockname()[1]}")


def test_a_conflict_of_a_repeated_change_by_filter_is_no_request_error(cluster):
    cluster.client.put_passage("conflict", "text", {"matter": 7})
    error_names = []
    for key, action in [("conflict", lose_reply), ("conflict", make_failure(409)), (None, make_failure(409))]:
        with start_proxy(cluster, [action]) as url, Client(url, retry_timeout_s=0) as client:
            with pytest.raises(DriftlessError) as raised:
                client.update_passages({"matter": 7}, set={"state": "signed"}, idempotency_key=key)
            error_names.append(raised.typename)
    assert error_names == ["UnknownOutcomeError", "IncompleteChangeError", "RequestError"]


def test_a_bulk_line_counts_once_any_attempt_acknowledges_it(cluster):
    actions = [make_line_failure(1, 503), make_line_failure(2, 503), make_failure(400)]
    with start_proxy(cluster, actions) as url, Client(url) as client:
        assert client.write_passages([Passage("x", "one"), Passage("y", "two")]) == 2


def test_bulk_stops_after_a_batch_with_an_unknown_outcome(cluster, monkeypatch):
    monkeypatch.setattr("driftless.bulk.MAX_BATCH_LINE_COUNT", 2)
    writes = [Passage(f"batch-{index}", "text") for index in range(4)]
    with (
        start_proxy(cluster, [make_line_failure(2, 503)]) as url,
        Client(url, retry_timeout_s=0) as client,
        pytest.raises(BulkError) as raised,
    ):
        client.write_passages(writes)
    assert (raised.value.submitted_count, raised.value.acknowledged_count) == (2, 1)
    assert [(error.id, error.is_outcome_unknown) for error in raised.value.errors] == [("batch-1", True)]
    assert cluster.client.get_passage("batch-2") is None

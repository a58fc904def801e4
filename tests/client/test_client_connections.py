"""The Python client's errors and connections, against servers that close, refuse or stay silent."""

import contextlib
import multiprocessing
import pickle
import ssl
import threading
import traceback
from http.server import BaseHTTPRequestHandler

import driftless
import pytest
from driftless import Client, Document, Passage, RequestError
from support.binary import run_driftless
from support.http_server import serve_http


@pytest.fixture(scope="module")
def tls_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tls")
    run_driftless("certificates", "create", "--authority", directory / "authority", "--output", directory)
    return directory


@pytest.fixture
def connect(tls_directory, both_clients):
    """connect(respond) returns a client of an HTTPS server that calls respond(handler) for each request."""

    def connect_client(respond, client_context=None, **options):
        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True
            do_GET = do_PUT = do_POST = respond

            def send_json(self, status, body=b'{"errors": [], "version": 1}'):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.send_response_only(status)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(tls_directory / "member.crt", tls_directory / "member.key")
        url = stack.enter_context(serve_http(Handler, server_context))
        client_context = client_context or ssl.create_default_context(cafile=tls_directory / "ca.crt")
        return stack.enter_context(Client(url, ssl_context=client_context, **options))

    with contextlib.ExitStack() as stack:
        yield connect_client


@pytest.mark.parametrize(
    "error",
    [
        RequestError(404, "not_found", "absent", "passage"),
        driftless.UnavailableError("no gateway"),
        driftless.UnknownOutcomeError("no response", "key"),
        driftless.PartialAnswerError(None, [driftless.ExcludedShard(1, "drifted")]),
        driftless.BulkError(2, [driftless.LineError(0, "a", "blank", False)]),
    ],
    ids=lambda error: type(error).__name__,
)
def test_errors_can_leave_a_process_pool(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


@pytest.mark.parametrize("both_clients", ["sync"], indirect=True)
def test_fork_copies_no_lock_of_the_tls_library(connect, tls_directory):
    library_lock, is_in_handshake, has_forked = threading.Lock(), threading.Event(), threading.Event()

    class LockingSession:
        """Holds a process-wide lock as OpenSSL does, but long enough for a fork to hit it."""

        def do_handshake(self):
            with library_lock:
                if not is_in_handshake.is_set():
                    is_in_handshake.set()
                    has_forked.wait(2)
            super().do_handshake()

    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.sslobject_class = type("Session", (LockingSession, ssl.SSLObject), {})
    context.sslsocket_class = type("Socket", (LockingSession, ssl.SSLSocket), {})
    client = connect(lambda handler: handler.send_json(200), context)
    thread = threading.Thread(target=client.get_cluster_state)
    thread.start()
    is_in_handshake.wait()
    child = multiprocessing.get_context("fork").Process(target=library_lock.acquire, daemon=True)
    child.start()
    has_forked.set()
    thread.join()
    child.join(30)
    assert child.exitcode == 0


def test_untrusted_certificate_is_refused(connect):
    client = connect(lambda handler: handler.send_json(200), ssl.create_default_context(), retry_timeout_s=0)
    with pytest.raises(driftless.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        client.put_passage("a", "text")


def test_refusal_after_an_idle_period_is_a_known_outcome(connect):
    is_closed = threading.Event()

    def respond(handler):
        handler.send_json(412 if is_closed.is_set() else 200)
        handler.close_connection = True
        handler.server.shutdown_request(handler.request)
        is_closed.set()

    client = connect(respond)
    client.put_passage("a", "text")
    is_closed.wait()
    with pytest.raises(RequestError, match="status=412"):
        client.put_passage("a", "text", if_none_match="*")


def test_lost_reply_on_a_reused_connection_is_not_hidden_by_the_http_library(connect):
    statuses = iter([200, None, 401])

    def respond(handler):
        if (status := next(statuses)) is None:
            handler.close_connection = True
        else:
            handler.send_json(status)

    client = connect(respond)
    client.put_passage("a", "text")
    with pytest.raises(driftless.UnknownOutcomeError):
        client.put_passage("a", "text")


def test_batch_is_halved_if_the_server_closes_before_reading_it(connect):
    def respond(handler):
        if int(handler.headers["Content-Length"]) > 1 << 20:
            handler.send_error(413)
        else:
            handler.send_json(200)

    passages = [Passage(str(index), "rent " * 200) for index in range(6000)]
    assert connect(respond, retry_timeout_s=0).write_passages(passages) == len(passages)


def test_write_is_repeated_after_a_silence_longer_than_the_retry_timeout(connect, monkeypatch):
    has_stalled = threading.Event()

    def respond(handler):
        if has_stalled.is_set():
            handler.send_json(200)
        else:
            has_stalled.set()
            handler.rfile.read()

    monkeypatch.setattr("driftless.operations.DOCUMENT_TIMEOUT_S", 5)
    assert connect(respond, retry_timeout_s=4).write_documents([Document("a", "text")]) == 1


@pytest.mark.usefixtures("both_clients")
def test_header_values_and_the_refusal_of_a_dry_run(start_cluster):
    cluster = start_cluster(shards=1, nodes=1, gateways=1, controllers=1)
    secret_line = cluster.run_command("key", "create", "root", "--role", "admin").stdout
    with Client(cluster.urls, api_key=secret_line, date_order="échéance=dmy") as client:
        client.put_passage("a", "Loyer.", {"échéance": "01/03/2024", "client": "ACME"})
        assert client.get_passage("a").metadata["échéance"] == "2024-03-01"
        with pytest.warns(UserWarning, match="ACME"):
            assert client.delete_passages({"client": "acme"}, dry_run=True) == 0
    with pytest.raises(ValueError, match="api_key") as raised:
        Client(cluster.urls, api_key=secret_line * 2).count_passages()
    assert secret_line.strip() not in "".join(traceback.format_exception(raised.value))

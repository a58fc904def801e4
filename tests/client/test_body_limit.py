"""`load` and the Python client behind a proxy that limits the size of a body."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from driftless import BulkError, Client, Passage
from support import client as support_client
from support.binary import run_driftless
from support.corpus import write_passages

MAX_BODY_BYTES = 50_000
OVERSIZED_INDEX = 1234
LINES = [
    {"id": str(index % 100), "text": f"{index} " + "word " * (12_000 if index == OVERSIZED_INDEX else 300)}
    for index in range(3000)
]


class LimitingHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        body_bytes = int(self.headers.get("Content-Length", 0))
        if body_bytes > MAX_BODY_BYTES:
            self.send_error(413)
            self.rfile.read(body_bytes)
            return
        gateway = support_client.Client(self.server.gateway_url)
        response = gateway.send_request(self.command, self.path, self.rfile.read(body_bytes))
        gateway.close()
        self.send_response(response.status)
        self.send_header("Content-Length", len(response.body))
        self.end_headers()
        self.wfile.write(response.body)

    do_GET = do_POST = forward_request


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1)


@pytest.fixture
def proxy_url(cluster):
    with ThreadingHTTPServer(("127.0.0.1", 0), LimitingHandler) as server:
        server.gateway_url = cluster.urls[0]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def check_last_writes_are_stored(cluster):
    stored_texts = {passage["id"]: passage["text"] for passage in cluster.client.list_passages()}
    assert stored_texts == {line["id"]: line["text"] for line in LINES}


def test_load_splits_batches_and_rejects_only_the_oversized_line(cluster, proxy_url, tmp_path):
    result = run_driftless("load", "--url", proxy_url, write_passages(tmp_path / "input", LINES), check=False)
    assert (
        "2999 acknowledged, 1 rejected" in result.stdout and f"input:{OVERSIZED_INDEX + 1}:" in result.stderr
    )
    check_last_writes_are_stored(cluster)


@pytest.mark.usefixtures("both_clients")
def test_client_splits_batches_and_rejects_only_the_oversized_write(cluster, proxy_url):
    with Client(proxy_url) as client, pytest.raises(BulkError) as raised:
        client.write_passages(Passage(**line) for line in LINES)
    assert [error.index for error in raised.value.errors] == [OVERSIZED_INDEX]
    check_last_writes_are_stored(cluster)

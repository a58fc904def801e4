"""`load` repeats a batch whose connection is reset only after the whole retry period, or that a proxy fails."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from support.binary import run_driftless

KEEPALIVE_IDLE_S = 60


class StallingGateway(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.send_json({"shards": [{}]})

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.idempotency_keys.append(self.headers["Idempotency-Key"])
        if len(self.server.idempotency_keys) == 1:
            time.sleep(KEEPALIVE_IDLE_S + 1)
        if len(self.server.idempotency_keys) <= 2:
            self.close_connection = True
        else:
            self.send_json({"acknowledged": 1, "errors": []})

    def send_json(self, value):
        body = json.dumps(value).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


class RecoveringProxy(StallingGateway):
    def do_GET(self):
        self.send_error(502)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.post_count += 1
        if self.server.post_count == 1:
            self.send_error(502)
        else:
            self.send_json({"acknowledged": 1, "errors": []})


def test_load_starts_while_a_proxy_reaches_no_gateway():
    with ThreadingHTTPServer(("127.0.0.1", 0), RecoveringProxy) as server:
        server.post_count = 0
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        run_driftless("load", "-", "--url", url, input='{"id": "a", "text": "lease"}')
        server.shutdown()
    assert server.post_count == 2


@pytest.mark.long
def test_load_retries_after_a_late_connection_loss():
    with ThreadingHTTPServer(("127.0.0.1", 0), StallingGateway) as server:
        server.idempotency_keys = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        run_driftless("load", "-", "--url", url, input='{"id": "a", "text": "lease"}')
        server.shutdown()
    assert server.idempotency_keys == server.idempotency_keys[:1] * 3

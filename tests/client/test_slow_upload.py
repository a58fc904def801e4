"""An upload that makes progress does not time out."""

import asyncio
import threading
import time
import types
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from driftless import aiohttp_gateway
from driftless.aiohttp_gateway import AiohttpGateway
from driftless.blocking_gateway import BlockingGateway
from driftless.gateway import Request

TIMEOUT_S = 4
CHUNK_BYTES = 1 << 20
CHUNK_COUNT = 60  # The server reads them in 1.5 timeouts or more.


class SlowHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body_bytes = 0
        for _ in range(CHUNK_COUNT):
            time.sleep(1.5 * TIMEOUT_S / CHUNK_COUNT)
            body_bytes += len(self.rfile.read(CHUNK_BYTES))
        self.server.sizes.append((int(self.headers["Content-Length"]), body_bytes))
        self.send_response(200)
        self.send_header("Content-Length", 2)
        self.end_headers()
        self.wfile.write(b"{}")


@pytest.mark.parametrize(
    ("gateway_class", "platform"),
    [(BlockingGateway, "linux"), (AiohttpGateway, "linux"), (AiohttpGateway, "darwin")],
)
def test_upload_may_take_longer_than_the_timeout(gateway_class, platform, monkeypatch):
    monkeypatch.setattr(aiohttp_gateway, "sys", types.SimpleNamespace(platform=platform))
    body = b"x" * (CHUNK_COUNT * CHUNK_BYTES)

    async def send_body(url):
        gateway = gateway_class(url, None, {})
        attempt = await gateway.send_request(Request("POST", "/v1/bulk", body, timeout_s=TIMEOUT_S))
        await gateway.close()
        return attempt

    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server:
        server.sizes = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        attempt = asyncio.run(send_body(f"http://127.0.0.1:{server.server_port}"))
        server.shutdown()
    assert (attempt.is_outcome_unknown, server.sizes) == (False, [(len(body), len(body))])

"""A cancelled request leaves alone the connection that another request has taken from it."""

import asyncio
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from driftless.aiohttp_gateway import AiohttpGateway, Exchange
from driftless.gateway import Request


class GatedHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.client_addresses.append(self.client_address)
        if self.path == "/second":
            self.server.has_second_request.set()
            self.server.may_answer.wait(60)
        self.send_response(200)
        self.send_header("Content-Length", 2)
        self.end_headers()
        self.wfile.write(b"{}")


def test_cancellation_after_the_response_spares_the_next_request(monkeypatch):
    """aiohttp returns a connection to its pool before the task that awaits the response resumes."""
    read_body = Exchange.read_body

    async def send_requests(server):
        has_first_response = asyncio.Event()

        async def read_body_and_wait(exchange, response):
            body = await read_body(exchange, response)
            if response.url.path == "/first":
                has_first_response.set()
                await asyncio.Event().wait()
            return body

        monkeypatch.setattr(Exchange, "read_body", read_body_and_wait)
        gateway = AiohttpGateway(f"http://127.0.0.1:{server.server_port}", None, {})
        first_task = asyncio.create_task(gateway.send_request(Request("GET", "/first", timeout_s=60)))
        await has_first_response.wait()
        second_task = asyncio.create_task(gateway.send_request(Request("GET", "/second", timeout_s=60)))
        await asyncio.to_thread(server.has_second_request.wait, 60)
        first_task.cancel()
        await asyncio.wait([first_task])
        server.may_answer.set()
        attempt = await second_task
        await gateway.close()
        return attempt

    with ThreadingHTTPServer(("127.0.0.1", 0), GatedHandler) as server:
        server.client_addresses, server.has_second_request, server.may_answer = (
            [],
            threading.Event(),
            threading.Event(),
        )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        attempt = asyncio.run(send_requests(server))
        server.shutdown()
    assert len(server.client_addresses) == 2 and len(set(server.client_addresses)) == 1
    assert not attempt.failure

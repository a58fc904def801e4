"""The clients leave a gateway that is unready or paused, and wait for a rate limit of their own making."""

import asyncio
import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from driftless import AsyncClient, Client, SearchAnswer, UnavailableError
from driftless.hedged_search import HedgedSearch

ANSWER = {"hits": [], "space": "1", "took_ms": 1, "partial": False}
ERROR = {"error": {"code": "unavailable", "message": "injected failure"}}


@contextlib.contextmanager
def run_gateway(handle_request):
    """Yields the URL. handle_request(client_port, body) returns the status and the reply, or None for no response."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if response := handle_request(self.client_address[1], body):
                content = json.dumps(response[1]).encode()
                self.send_response_only(response[0])
                self.send_header("Content-Length", str(len(content)))
                if response[0] == 429:
                    self.send_header("Retry-After", "2")
                self.end_headers()
                self.wfile.write(content)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.usefixtures("both_clients")
def test_retry_after_a_503_uses_a_new_connection():
    ports = []

    def handle_request(port, _):
        ports.append(port)
        return (503, ERROR) if port == ports[0] else (200, ANSWER)

    with run_gateway(handle_request) as url, Client(url, retry_timeout_s=5) as client:
        assert client.search("rent").hits == []


@pytest.mark.parametrize(
    ("priority", "hedge_budget", "search_count"),
    [("batch", 10, 20), ("interactive", 0, 20), ("interactive", 10, 60)],
)
def test_queued_requests_leave_a_paused_gateway_together(monkeypatch, priority, hedge_budget, search_count):
    """One request for each connection waits for its timeout. Only a hedge frees a connection before that."""
    monkeypatch.setattr("driftless.aiohttp_gateway.MAX_CONNECTION_COUNT", 2)
    monkeypatch.setattr("driftless.hedging.MAX_AVAILABLE_HEDGE_COUNT", hedge_budget)
    held_ports, hedges, send_hedge = [], [], HedgedSearch.send_request
    monkeypatch.setattr(
        HedgedSearch, "send_request", lambda search: hedges.append(search) or send_hedge(search)
    )

    async def run_searches(urls):
        async with AsyncClient(urls) as client:
            return await asyncio.gather(
                *(client.search("rent", priority=priority) for _ in range(search_count))
            )

    with (
        run_gateway(lambda port, _: held_ports.append(port)) as paused_url,
        run_gateway(lambda *_: (200, ANSWER)) as url,
    ):
        assert len(asyncio.run(run_searches([paused_url, url]))) == search_count
    assert bool(hedges) == (priority == "interactive" and hedge_budget > 0)
    assert 2 <= len(held_ports) <= 2 + len(hedges)


@pytest.mark.usefixtures("both_clients")
def test_run_searches_waits_for_a_rate_limit_beyond_the_retry_timeout():
    responses = iter([(429, ERROR), (200, {"results": [ANSWER]})])
    with run_gateway(lambda *_: next(responses)) as url, Client(url, retry_timeout_s=1) as client:
        assert list(map(type, client.run_searches([{"query": "rent"}]))) == [SearchAnswer]


@pytest.mark.usefixtures("both_clients")
def test_run_searches_repeats_while_replies_are_full_and_keeps_its_answers_in_an_outage():
    def handle_request(_, body):
        remaining_count = len(body["searches"]) - 1
        results = [ANSWER] + [ERROR | {"status": 429}] * remaining_count
        return (200, {"results": results}) if remaining_count else (503, ERROR)

    with run_gateway(handle_request) as url, Client(url, retry_timeout_s=0) as client:
        results = list(client.run_searches([{"query": "rent"}] * 4))
    assert list(map(type, results)) == [SearchAnswer] * 3 + [UnavailableError]

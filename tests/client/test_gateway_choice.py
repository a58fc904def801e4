"""Which of several gateways the Python client sends its requests to."""

import contextlib
import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler

import pytest
from driftless import Client, gateway
from driftless.blocking_gateway import BlockingGateway
from support.http_server import serve_http

TIMEOUT_S = 30


class FakeGateways:
    """Servers that report each request's arrival, and hold it while they are paused."""

    def __init__(self, stack, count):
        self.arrivals = queue.Queue()
        self.resume_events = [threading.Event() for _ in range(count)]
        self.statuses = [200] * count
        self.urls = [stack.enter_context(serve_http(self.create_handler(index))) for index in range(count)]
        for event in self.resume_events:
            event.set()
            stack.callback(event.set)

    def create_handler(self, index):
        gateways = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_PUT(self):
                self.rfile.read(int(self.headers["Content-Length"]))
                gateways.arrivals.put(index)
                gateways.resume_events[index].wait()
                body = b'{"version": 1}'
                self.send_response_only(gateways.statuses[index])
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

        return Handler

    def trace_request(self, client):
        """Returns the indexes of the gateways that one request has reached."""
        client.put_passage("a", "text")
        return [self.arrivals.get() for _ in range(self.arrivals.qsize())]


@pytest.fixture
def gateways(both_clients):
    with contextlib.ExitStack() as stack:
        yield FakeGateways(stack, 3)


@pytest.fixture
def executor(gateways):
    with ThreadPoolExecutor(9) as executor:
        yield executor
        for event in gateways.resume_events:
            event.set()


def test_requests_avoid_a_paused_gateway(gateways, executor):
    with Client(gateways.urls) as client:
        [paused_index] = gateways.trace_request(client)
        gateways.resume_events[paused_index].clear()
        executor.submit(client.put_passage, "b", "text")
        assert gateways.arrivals.get(timeout=TIMEOUT_S) == paused_index
        for _ in range(20):
            assert paused_index not in executor.submit(gateways.trace_request, client).result(TIMEOUT_S)


def test_concurrent_requests_are_divided_evenly(gateways, executor):
    for event in gateways.resume_events:
        event.clear()
    with Client(gateways.urls) as client:
        indexes = []
        for _ in range(9):
            executor.submit(client.put_passage, "a", "text")
            indexes.append(gateways.arrivals.get(timeout=TIMEOUT_S))
    assert sorted(indexes) == [0, 0, 0, 1, 1, 1, 2, 2, 2]


def test_refusing_gateway_comes_last_until_its_failure_expires(gateways, executor, monkeypatch):
    monkeypatch.setattr(gateway, "AVOIDANCE_S", 3600)
    with Client(gateways.urls[:2]) as client:
        [refusing_index] = gateways.trace_request(client)
        other_index = 1 - refusing_index
        gateways.statuses[refusing_index] = 429
        assert gateways.trace_request(client) == [refusing_index, other_index]

        gateways.resume_events[other_index].clear()
        for _ in range(3):
            executor.submit(client.put_passage, "a", "text")
            assert gateways.arrivals.get(timeout=TIMEOUT_S) == other_index

        gateways.statuses[refusing_index] = 200
        monkeypatch.setattr(gateway, "AVOIDANCE_S", 0)
        assert executor.submit(gateways.trace_request, client).result(TIMEOUT_S) == [refusing_index]


def test_open_requests_weigh_more_on_a_gateway_with_slow_searches(monkeypatch):
    monkeypatch.setattr(gateway.Gateway, "count_open_requests", lambda _: 2)
    monkeypatch.setattr(gateway, "LATENCY_HALF_LIFE_S", 3600)
    slow, fast = (BlockingGateway("http://127.0.0.1:1", None, {}) for _ in range(2))
    for _ in range(100):
        slow.record_search_latency(0.1)
        fast.record_search_latency(0.01)
    assert slow.compute_cost() > 5 * fast.compute_cost()

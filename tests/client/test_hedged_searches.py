"""The Python client repeats a stalled search on a second gateway."""

import asyncio
import contextlib
import json
import queue
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler

import pytest
from driftless import AsyncClient, Client, RequestError, aiohttp_gateway, hedging
from driftless.hedging import HedgePolicy
from support.binary import run_driftless
from support.http_server import serve_http

TIMEOUT_S = 30
# No attempt times out during a test.
TIMEOUT_MS = 60_000


class SearchServers:
    """The first request waits for resume_event. An answer's space tells which request it is for."""

    def __init__(self, stack, ssl_context=None):
        self.arrivals = queue.Queue()
        self.responses = queue.Queue()
        self.resume_event = threading.Event()
        self.first_status = self.later_status = 200
        self.is_later_partial = False
        self._first_lock = threading.Lock()
        self.urls = [
            stack.enter_context(serve_http(self.create_handler(index), ssl_context)) for index in range(2)
        ]
        stack.callback(self.resume_event.set)

    def create_handler(self, index):
        servers = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_POST(self):
                request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                is_first = servers._first_lock.acquire(blocking=False)
                servers.arrivals.put((index, request))
                if is_first:
                    servers.resume_event.wait()
                reply = {
                    "hits": [],
                    "space": "first" if is_first else "later",
                    "took_ms": 1,
                    "partial": servers.is_later_partial and not is_first,
                    "shards": {"excluded": []},
                }
                status = servers.first_status if is_first else servers.later_status
                body = json.dumps(
                    reply if status == 200 else {"error": {"code": "a", "message": "b"}}
                ).encode()
                with contextlib.suppress(OSError):
                    self.send_response_only(status)
                    self.send_header("Content-Length", len(body))
                    self.end_headers()
                    self.wfile.write(body)
                servers.responses.put(index)

        return Handler


@pytest.fixture
def stack(both_clients, monkeypatch):
    monkeypatch.setattr(hedging, "MAX_CHECK_DELAY_S", TIMEOUT_S)  # A busy machine delays every check.
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def servers(stack):
    return SearchServers(stack)


@pytest.fixture
def start_search(servers):
    with Client(servers.urls) as client, ThreadPoolExecutor(1) as executor:
        yield lambda **options: executor.submit(client.search, "text", timeout_ms=TIMEOUT_MS, **options)
        servers.resume_event.set()


def test_second_gateway_answers_a_stalled_search_and_gets_the_next(servers, start_search):
    assert start_search(cursor="abc").result(TIMEOUT_S).space == "later"
    (first_index, first_request), (hedge_index, hedge_request) = (servers.arrivals.get() for _ in range(2))
    assert first_index != hedge_index
    assert first_request == hedge_request
    start_search().result(TIMEOUT_S)
    assert servers.arrivals.get()[0] == hedge_index


def test_tls_session_ticket_is_no_response(stack, tmp_path):
    run_driftless("certificates", "create", "--authority", tmp_path / "authority", "--output", tmp_path)
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(tmp_path / "member.crt", tmp_path / "member.key")
    servers = SearchServers(stack, server_context)
    with Client(servers.urls, ssl_context=ssl.create_default_context(cafile=tmp_path / "ca.crt")) as client:
        for _ in range(2):
            assert client.search("text", timeout_ms=TIMEOUT_MS).space == "later"


@pytest.mark.parametrize(("status", "is_partial"), [(200, True), (429, False), (503, False), (403, False)])
def test_only_a_full_answer_replaces_the_first_request(servers, start_search, status, is_partial):
    servers.later_status, servers.is_later_partial = status, is_partial
    search = start_search()
    servers.responses.get(timeout=TIMEOUT_S)
    with pytest.raises(TimeoutError):
        search.result(0.1)
    servers.resume_event.set()
    assert search.result(TIMEOUT_S).space == "first"
    assert servers.arrivals.qsize() == 2


def test_rejection_of_the_first_request_is_raised(servers, start_search):
    servers.first_status, servers.later_status = 403, 503
    search = start_search()
    servers.responses.get(timeout=TIMEOUT_S)
    servers.resume_event.set()
    with pytest.raises(RequestError):
        search.result(TIMEOUT_S)


@pytest.mark.parametrize("options", [{"priority": "batch"}, {"contains": "a phrase"}])
def test_expensive_search_is_not_hedged(servers, start_search, options):
    search = start_search(**options)
    with pytest.raises(TimeoutError):
        search.result(0.4)
    servers.resume_event.set()
    assert search.result(TIMEOUT_S).space == "first"
    assert servers.arrivals.qsize() == 1


def test_search_that_waits_for_a_connection_has_no_hedge_timer(monkeypatch):
    race_hedge, race_counts = aiohttp_gateway.race_hedge, [0]

    async def count_races(exchange, hedge):
        race_counts.append(race_counts[-1] + 1)
        try:
            return await race_hedge(exchange, hedge)
        finally:
            race_counts.append(race_counts[-1] - 1)

    async def run_searches(urls):
        async with AsyncClient(urls) as client:
            await asyncio.gather(*(client.search("text", timeout_ms=TIMEOUT_MS) for _ in range(20)))

    monkeypatch.setattr(aiohttp_gateway, "race_hedge", count_races)
    monkeypatch.setattr(aiohttp_gateway, "MAX_CONNECTION_COUNT", 1)
    with contextlib.ExitStack() as stack:
        servers = SearchServers(stack)
        servers.resume_event.set()
        asyncio.run(run_searches(servers.urls))
    assert 1 <= max(race_counts) <= len(servers.urls)


def run_search(policy, latency_s, hedge_latency_s):
    """Returns whether a search on a silent gateway is hedged."""
    search = policy.start_search(0)
    while search.check_time_s < latency_s:
        if policy.try_start_hedge(search.check_time_s, search, response_time_s=0):
            if search.check_time_s + hedge_latency_s > latency_s:
                policy.record_first_answer(search)
            return True
    return False


def test_hedges_stay_within_their_budget_and_end_with_a_refusal():
    policy = HedgePolicy()
    assert sum(run_search(policy, 1, 0) for _ in range(2000)) in range(105, 111)
    for _ in range(2000):
        run_search(policy, 0, 0)
    policy.record_refusal()
    assert not run_search(policy, 1, 0)


def test_thresholds_adapt_to_searches_that_are_slow_everywhere():
    policy = HedgePolicy()
    hedges = [run_search(policy, 0.3, 0.3) for _ in range(12_000)]
    assert sum(hedges[2000:]) <= 220
    assert run_search(policy, 1, 0.3)

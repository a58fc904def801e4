"""Slow, idle and greedy clients must not keep a gateway from serving the others."""

import contextlib
import json
import re
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from support.client import CONNECTION_ERRORS, Client
from support.waiting import wait_until

MEBIBYTE = 1 << 20


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=1, nodes=1, gateways=1, controllers=1, etcd_members=1)


@pytest.fixture
def connect(cluster):
    address = urlsplit(cluster.urls[0])
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(socket.create_connection((address.hostname, address.port), 60))


def format_head(request_line, header):
    return f"{request_line} HTTP/1.1\r\nHost: localhost\r\n{header}\r\n\r\n".encode()


def read_status(connection):
    return int(connection.recv(12, socket.MSG_WAITALL).split()[1])


def test_requests_are_refused_before_their_bodies_arrive(cluster, connect):
    def send_head(request_line, body_bytes):
        connection = connect()
        connection.sendall(format_head(request_line, f"Content-Length: {body_bytes}"))
        return read_status(connection)

    assert send_head("PUT /v1/passages/a", 2 * MEBIBYTE + 1) == 413
    assert send_head("POST /v1/unknown", 100) == 404
    chunked = connect()
    chunked.sendall(format_head("POST /v1/search", "Transfer-Encoding: chunked") + b"400000\r\n")
    chunked.sendall(b" " * 3 * MEBIBYTE)
    assert read_status(chunked) == 413
    cluster.client.send_request("POST", "/v1/keys", {"name": "root", "role": "admin"}).expect_json()
    assert send_head("POST /v1/bulk", 64 * MEBIBYTE) == 401


def test_stalled_uploads_lose_their_memory_to_other_clients(cluster, connect):
    for _ in range(6):
        with contextlib.suppress(ConnectionError):
            head = format_head("POST /v1/bulk", f"Content-Length: {64 * MEBIBYTE}")
            connect().sendall(head + b"\n" * (64 * MEBIBYTE - 1))
    passages = [{"id": str(index), "text": "audit " * 1000} for index in range(1000)]
    wait_until(lambda: cluster.client.send_bulk(passages).status == 200, "an accepted upload", timeout_s=20)


def test_slow_uploads_take_turns(connect):
    line = b'{"id": "a", "text": "audit"}\n'
    padding = b" " * (MEBIBYTE - 1) + b"\n"
    padding_count = 40

    def upload_slowly(connection):
        body_bytes = len(line) + padding_count * len(padding)
        connection.sendall(format_head("POST /v1/bulk", f"Content-Length: {body_bytes}") + line)
        for _ in range(padding_count):
            connection.sendall(padding)
            time.sleep(0.08)
        return read_status(connection)

    connections = [connect() for _ in range(12)]  # Their bodies exceed the budget of 384 MiB.
    with ThreadPoolExecutor(len(connections)) as executor:
        assert set(executor.map(upload_slowly, connections)) == {200}


def test_kernel_does_not_hide_the_progress_of_a_slow_reader(cluster):
    cluster.client.load_passages([{"id": f"p{index}", "text": "Rent is due. " * 800} for index in range(800)])
    body = json.dumps({"query": "rent", "k": 800, "timeout_ms": 10_000}).encode()
    address = urlsplit(cluster.urls[0])
    with socket.socket() as reader:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        reader.settimeout(60)
        reader.connect((address.hostname, address.port))
        reader.sendall(format_head("POST /v1/search", f"Content-Length: {len(body)}") + body)
        assert read_status(reader) == 200
        ports = rf":{address.port:04X} \w+:{reader.getsockname()[1]:04X}"
        for _ in range(20):
            assert reader.recv(65536)
            time.sleep(0.01)
            queued_bytes = int(re.search(rf"{ports} 01 (\w+):", Path("/proc/net/tcp").read_text())[1], 16)
            assert queued_bytes < MEBIBYTE


def test_stalled_readers_leave_room_for_a_new_client(cluster):
    cluster.client.load_passages([{"id": f"p{index}", "text": "Rent is due. " * 80} for index in range(250)])
    resource.prlimit(cluster.get_process("gateway-0")["pid"], resource.RLIMIT_NOFILE, (256, 256))
    body = json.dumps({"query": "rent", "k": 250, "timeout_ms": 10_000}).encode()
    address = urlsplit(cluster.urls[0])

    def is_ready():
        with (
            contextlib.closing(Client(cluster.urls[0], 3)) as client,
            contextlib.suppress(*CONNECTION_ERRORS),
        ):
            return client.send_request("GET", "/readyz").status == 200
        return False

    with contextlib.ExitStack() as stack:
        for _ in range(200):
            reader = stack.enter_context(socket.socket())
            # As for a client that has left an Ethernet, the kernel then accepts only a part of the response.
            reader.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
            reader.settimeout(10)
            with contextlib.suppress(OSError):
                reader.connect((address.hostname, address.port))
                reader.sendall(format_head("POST /v1/search", f"Content-Length: {len(body)}") + body)
                reader.recv(1, socket.MSG_PEEK)
        wait_until(is_ready, "a new client is served", timeout_s=20)


def test_unread_answers_are_bounded_and_then_dropped(cluster, connect):
    # JSON escapes each control character as six bytes, so an answer has about 120 MB.
    passages = [{"id": str(index), "text": "audit" + "\x01" * 65_000} for index in range(300)]
    cluster.client.load_passages(passages, batch_size=100)
    search = {"query": "audit", "k": 300, "timeout_ms": 60_000}
    body = json.dumps(search).encode()
    connections = [connect() for _ in range(24)]
    for connection in connections:
        connection.sendall(format_head("POST /v1/search", f"Content-Length: {len(body)}") + body)
    assert {read_status(connection) for connection in connections} == {200, 429}
    wait_until(lambda: cluster.client.send_request("POST", "/v1/search", search).status == 200, "an answer")


def test_idle_connections_yield_their_descriptors(cluster, connect):
    resource.prlimit(cluster.get_process("gateway-0")["pid"], resource.RLIMIT_NOFILE, (256, 256))
    connections = [connect() for _ in range(300)]
    client = Client(cluster.urls[0], timeout_s=30)
    client.put_passage("a", "audit rights")
    assert [hit["id"] for hit in client.search("audit")["hits"]] == ["a"]
    assert connections[0].recv(1) == b""
    assert "limit on open files" in cluster.read_log("gateway-0")


def test_trailers_are_not_headers(cluster, connect):
    cluster.client.put_passage("a", "old")
    connection = connect()
    head = format_head("PUT /v1/passages/a", "Transfer-Encoding: chunked")
    connection.sendall(head + b'e\r\n{"text":"new"}\r\n0\r\nIf-None-Match: *\r\nContent-Encoding: br\r\n\r\n')
    assert read_status(connection) == 200
    assert cluster.client.get_passage("a")["text"] == "new"


def test_an_abandoned_search_does_not_count_as_failed(cluster, connect):
    def read_metrics():
        return cluster.client.send_request("GET", "/metrics").body.decode()

    def list_outcomes():
        return [line for line in read_metrics().splitlines() if line.startswith("driftless_searches_total")]

    cluster.client.search("audit")
    initial_outcomes = list_outcomes()
    cluster.pause_processes("node-0")
    body = json.dumps({"query": "audit", "timeout_ms": 60_000}).encode()
    with connect() as connection:
        connection.sendall(format_head("POST /v1/search", f"Content-Length: {len(body)}") + body)
    wait_until(lambda: "driftless_searches_abandoned_total 1" in read_metrics(), "the search ends")
    cluster.resume_processes("node-0")
    assert list_outcomes() == initial_outcomes


@pytest.mark.parametrize("thread_count", [1, 2, 3])
def test_every_connection_is_served_with_any_thread_count(start_cluster, thread_count):
    cluster = start_cluster(shards=1, nodes=1, gateways=1, gateway_argument=f"--threads={thread_count}")
    for index in range(6):  # Consecutive connections go to different loops.
        client = Client(cluster.urls[0])
        client.put_passage(str(index), "audit rights")
        assert len(client.search("audit")["hits"]) == index + 1

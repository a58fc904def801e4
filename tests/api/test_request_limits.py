"""Every kind of request is under one mechanism for memory, cancellation and processor time."""

import concurrent.futures
import contextlib
import gzip
import json
import socket
from urllib.parse import urlsplit

import pytest
from support.client import Client, encode_json_lines
from support.processes import count_thread_ticks, read_memory_bytes
from support.waiting import wait_until

MEBIBYTE = 1 << 20
LONG_FILTER = {"matter": [f"{index}".ljust(180, "m") for index in range(10_000)]}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=32, replicas=1, nodes=2, gateways=1, controllers=1, etcd_members=1)


def send_post(cluster, path, body, announced_bytes=None):
    """Return the connection, without waiting for the response."""
    address = urlsplit(cluster.urls[0])
    connection = socket.create_connection((address.hostname, address.port), 60)
    head = (
        f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {announced_bytes or len(body)}\r\n\r\n"
    )
    connection.sendall(head.encode() + body)
    return connection


def test_announced_bodies_take_no_address_space(cluster):
    initial_bytes = read_memory_bytes(cluster, "gateway-0", "VmData")
    with contextlib.ExitStack() as stack:
        for _ in range(400):
            stack.enter_context(send_post(cluster, "/v1/bulk", b"{", announced_bytes=64 * MEBIBYTE))
        cluster.client.search("notice")
        assert read_memory_bytes(cluster, "gateway-0", "VmData") - initial_bytes < 400 * MEBIBYTE


@pytest.mark.parametrize("is_compressed", [False, True])
def test_large_body_is_applied_whole(cluster, is_compressed):
    passages = [{"id": str(index), "text": f"clause {hash(str(index))} " * 40} for index in range(12_000)]
    body = encode_json_lines(passages)
    reply = cluster.client.send_bulk(gzip.compress(body, 0) if is_compressed else body).expect_json()
    assert reply["acknowledged"] == len(passages)
    stored = {passage["id"]: passage["text"] for passage in cluster.client.list_passages()}
    assert stored == {passage["id"]: passage["text"] for passage in passages}


@pytest.mark.parametrize("path", ["/v1/bulk", "/v1/documents"])
def test_bodies_are_decompressed_and_parsed_by_the_workers(cluster, path):
    body = gzip.compress(b'{"id": "absent", "delete": true}' + b"\n" * (15 * MEBIBYTE))
    initial_ticks = count_thread_ticks(cluster, "gateway-0")
    for _ in range(8):
        assert cluster.client.send_request("POST", path, body).expect_json()["acknowledged"] == 1
    ticks = count_thread_ticks(cluster, "gateway-0") - initial_ticks
    assert ticks["gateway-worker"] > 4 * (ticks["gateway-http"] + ticks["gateway-search"]), ticks


@pytest.mark.parametrize(
    ("path", "fields"), [("/v1/count", {}), ("/v1/list", {}), ("/v1/delete", {"confirm": True})]
)
def test_long_filters_are_bounded_and_keep_out_no_other_kind_of_request(cluster, path, fields):
    cluster.client.declare_field("matter")
    body = json.dumps({"filter": LONG_FILTER} | fields).encode()
    initial_bytes = read_memory_bytes(cluster, "gateway-0", "VmHWM")

    def send_long_filter():
        return Client(cluster.urls[0]).send_request("POST", path, body).status

    with concurrent.futures.ThreadPoolExecutor(20) as executor:
        statuses = [executor.submit(send_long_filter) for _ in range(20)]
        concurrent.futures.wait(statuses, return_when=concurrent.futures.FIRST_COMPLETED)
        document = encode_json_lines([{"id": "msa", "text": "Audit rights."}])
        assert cluster.client.send_request("POST", "/v1/documents", document).expect_json()["errors"] == []
        assert [hit["id"] for hit in cluster.client.search("audit")["hits"]] == ["msa#0"]
    assert {status.result() for status in statuses} in ({200}, {200, 429})
    # One copy of the filter for each request and shard would take 1.1 GiB, and a call makes four.
    assert read_memory_bytes(cluster, "gateway-0", "VmHWM") - initial_bytes < 1024 * MEBIBYTE


def test_distinct_values_of_groups_count_against_the_memory_budget(cluster):
    parties = list(range(300))
    cluster.client.load_passages(
        [
            {
                "id": str(index),
                "text": "Notice.",
                "party": parties,
                "lot": [f"{index}-{lot}" for lot in range(12)],
            }
            for index in range(1000)
        ]
    )
    body = {"group_by": "party", "distinct": "lot"}
    initial_bytes = read_memory_bytes(cluster, "gateway-0", "VmHWM")

    def send_count(_):
        return Client(cluster.urls[0]).send_request("POST", "/v1/count", body).status

    with concurrent.futures.ThreadPoolExecutor(24) as executor:
        assert set(executor.map(send_count, range(24))) <= {200, 429, 503}
    # Each count holds 3.6 million pairs of a group and a value, in about 100 MiB.
    assert read_memory_bytes(cluster, "gateway-0", "VmHWM") - initial_bytes < 1024 * MEBIBYTE
    groups = cluster.client.send_request("POST", "/v1/count", body).expect_json()["groups"]
    assert [group["count"] for group in groups] == [12_000] * len(parties)


def test_abandoned_count_stops_before_its_deadline(cluster):
    cluster.kill_processes("node-1")
    with send_post(cluster, "/v1/count", b"{}") as connection, connection.makefile("rb") as response:
        connection.shutdown(socket.SHUT_WR)
        assert b"the client has closed its connection" in response.read()


def test_abandoned_document_write_stops(cluster):
    document_count = 100_000
    body = encode_json_lines({"id": str(index), "text": "Notice."} for index in range(document_count))
    with send_post(cluster, "/v1/documents", body) as connection:
        wait_until(cluster.client.count_passages, "the first documents are written")
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 503"
    assert cluster.client.count_passages() < document_count


def test_get_is_answered_after_the_client_has_closed_its_sending_side(cluster):
    cluster.client.put_passage("a", "audit rights")
    address = urlsplit(cluster.urls[0])
    with socket.create_connection((address.hostname, address.port), 60) as connection:
        connection.sendall(b"GET /v1/passages/a HTTP/1.1\r\nHost: localhost\r\n\r\n")
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"

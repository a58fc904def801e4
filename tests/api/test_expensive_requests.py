"""Small requests that are much work neither exhaust a gateway's memory nor stall other clients."""

import concurrent.futures
import contextlib
import http.client
import json
import re
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from support.client import Client, encode_json_lines
from support.keys import connect, create_admin_key
from support.processes import count_thread_ticks, read_memory_bytes

MEBIBYTE = 1 << 20
LIGATURE = "\ufdfa"  # Its 3 bytes decompose into 18 characters.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, etcd_members=1)


def open_connection(cluster):
    return contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc, timeout=60))


def count_worker_ticks(cluster):
    return count_thread_ticks(cluster, "gateway-0")["gateway-worker"]


def measure_worker_ticks(cluster, path, body, headers=None):
    initial_ticks = count_worker_ticks(cluster)
    cluster.client.send_request("POST", path, body, headers).expect_json()
    return count_worker_ticks(cluster) - initial_ticks


def test_documents_of_short_lines_stay_within_the_memory_budget(cluster):
    initial_bytes = read_memory_bytes(cluster, "gateway-0", "VmHWM")

    def send_document(index):
        body = encode_json_lines([{"id": str(index), "text": "a\f" * (6 * MEBIBYTE)}])
        return Client(cluster.urls[0]).send_request("POST", "/v1/documents", body).status

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        assert set(executor.map(send_document, range(6))) in ({200}, {200, 429})
    # The route's budget and that of the bodies.
    assert read_memory_bytes(cluster, "gateway-0", "VmHWM") - initial_bytes < (512 + 384) * MEBIBYTE


def test_bulk_lists_every_failed_line_but_limits_the_messages(cluster):
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    admin.declare_field("client")
    wall = {"name": "ann", "role": "read", "deny": {"client": "acme"}}
    admin.send_request("POST", "/v1/keys", wall).expect_json()
    admin.put_passage("a", "Notice.", {"client": "acme"})
    errors = admin.send_bulk([{"id": "a", "text": "a"}] * 110_000).expect_json()["errors"]
    assert [error["line"] for error in errors] == list(range(1, 110_001))
    assert {error["status"] for error in errors} == {409}
    assert all("wall" in error["message"] for error in errors[:100_000])
    assert {error["message"] for error in errors[100_000:]} == {"message omitted"}


def test_bulk_changes_the_wall_field_of_one_passage_many_times(cluster):
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    admin.declare_field("client")
    wall = {"name": "ann", "role": "read", "deny": {"client": "acme"}}
    admin.send_request("POST", "/v1/keys", wall).expect_json()
    lines = [{"id": "a", "text": "a", "metadata": {"client": f"client-{index}"}} for index in range(20_000)]
    assert admin.send_bulk(lines).expect_json()["errors"] == []
    assert admin.get_passage("a")["metadata"] == lines[-1]["metadata"]


def test_white_space_after_a_long_line_is_scanned_once(cluster):
    words = "rent " * 400_000
    padding = " " * len(words)
    leading_ticks, trailing_ticks = (
        measure_worker_ticks(
            cluster, "/v1/documents", encode_json_lines([{"id": "a", "text": f"Start.\n\n{text}\n\nEnd."}])
        )
        for text in (padding + words, words + padding)
    )
    assert trailing_ticks < 4 * leading_ticks + 20


@pytest.mark.parametrize("is_escaped", [False, True])
def test_short_filter_that_expands_is_parsed_by_the_workers(cluster, is_escaped):
    search = {"query": "rent", "filter": {LIGATURE * 5000: {"exists": True}}, "timeout_ms": 60_000}
    body = json.dumps(search, ensure_ascii=is_escaped).encode()
    initial_ticks = count_thread_ticks(cluster, "gateway-0")
    for _ in range(200):
        assert "no passage has" in cluster.client.send_request("POST", "/v1/search", body).expect_error(400)
    ticks = count_thread_ticks(cluster, "gateway-0") - initial_ticks
    assert ticks["gateway-worker"] > ticks["gateway-http"] + ticks["gateway-search"], ticks


@pytest.mark.parametrize(
    ("search_filter", "min_ratio"),
    [
        ({LIGATURE * 10_800: {"exists": True}}, 7),  # Even the estimate of its work can be slow.
        ({"\u00e9" * 16_000: {"exists": True}}, 1),
        ({"matter": {"none_of_folded": list(range(5000))}}, 1),
    ],
)
def test_costly_filter_below_32_kib_is_parsed_in_the_background(cluster, search_filter, min_ratio):
    search = {"query": "rent", "filter": search_filter, "timeout_ms": 60_000}
    body = json.dumps(search, ensure_ascii=False).encode()

    def count_ticks():
        return count_thread_ticks(cluster, "gateway-0") + count_thread_ticks(cluster, "node-0")

    initial_ticks = count_ticks()
    for _ in range(100):  # The field is looked up after the search.
        assert "no passage has" in cluster.client.send_request("POST", "/v1/search", body).expect_error(400)
    ticks = count_ticks() - initial_ticks
    shared_ticks = ticks["gateway-http"] + ticks["node-loop"] + ticks["scan"]
    assert ticks["gateway-worker"] + ticks["filter-parser"] > min_ratio * shared_ticks, ticks


@pytest.mark.parametrize("fields", [{}, {"filter": {"client": "acme"}}])
def test_long_non_ascii_query_keeps_its_priority(cluster, fields):
    search = {"query": "계약의 해지는 서면으로 한다 " * 200, "timeout_ms": 60_000} | fields
    body = json.dumps(search).encode()

    cluster.client.declare_field("client")

    def count_worker_wakeups():
        paths = Path(f"/proc/{cluster.get_process('gateway-0')['pid']}/task").glob("*/status")
        statuses = [status for status in map(Path.read_text, paths) if "gateway-worker" in status]
        assert statuses
        return sum(int(re.search(r"\nvoluntary_ctxt_switches:\s+(\d+)", status)[1]) for status in statuses)

    initial_count = count_worker_wakeups()
    for _ in range(100):
        cluster.client.send_request("POST", "/v1/search", body).expect_json()
    assert count_worker_wakeups() - initial_count < 50


@pytest.mark.parametrize("search_filter", [{"client": LIGATURE * 690_000}, {LIGATURE * 690_000: 1}])
def test_filter_that_expands_beyond_the_body_limit_is_refused(cluster, search_filter):
    for path, fields in [("/v1/count", {}), ("/v1/delete", {}), ("/v1/search", {"query": "rent"})]:
        body = json.dumps({"filter": search_filter} | fields, ensure_ascii=False).encode()
        response = cluster.client.send_request("POST", path, body)
        assert response.status == 400
        assert b"after Unicode decomposition (NFKD), the limit is 2097152" in response.body


def test_date_order_folds_a_field_name_once_for_all_values(cluster):
    cluster.client.put_passage("a", "Rent.", {"f": 1})
    body = {"filter": {"f" + "." * 100_000: {"any_of_folded": list(range(10_000))}}}
    plain_ticks = measure_worker_ticks(cluster, "/v1/count", body)
    assert (
        measure_worker_ticks(cluster, "/v1/count", body, {"Date-Order": "signed=dmy"}) < 4 * plain_ticks + 50
    )


@pytest.mark.parametrize(
    ("count_fields", "node_thread", "path", "write"),
    [
        ({}, "selection", "/v1/update", {"filter": {"matter": "m-7"}, "set": {"client": "acme"}}),
        (
            {"group_by": "matter"},
            "text-conditions",
            "/v1/documents",
            {"id": "b", "text": "Rent is due.", "client": "acme"},
        ),
    ],
)
def test_write_overtakes_the_queued_selections_of_counts(
    start_cluster, count_fields, node_thread, path, write
):
    cluster = start_cluster(shards=4, replicas=1, nodes=1, gateways=1, controllers=1, etcd_members=1)
    cluster.client.put_passage("a", "Notice.", {"matter": "m-7", "client": "globex"})
    body = {"filter": {"client": [f"{index}{LIGATURE * 2}" for index in range(10_000)]}} | count_fields

    def send_count():
        return Client(cluster.urls[0]).send_request("POST", "/v1/count", body).status

    def count_selection_ticks():
        return count_thread_ticks(cluster, "node-0")[node_thread]

    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        counts = [executor.submit(send_count) for _ in range(32)]
        concurrent.futures.wait(counts, return_when=concurrent.futures.FIRST_COMPLETED)
        initial_ticks = count_selection_ticks()
        cluster.client.send_request("POST", path, write).expect_json()
        write_ticks = count_selection_ticks() - initial_ticks
    assert cluster.client.count_passages({"client": "acme"}) == 1
    # In one queue for all, the write ends only after all of the counts' work.
    assert write_ticks < 0.9 * (count_selection_ticks() - initial_ticks)


@pytest.mark.parametrize("path", ["/healthz", "/readyz", "/"])
def test_route_that_needs_no_key_refuses_a_body_before_reading_it(cluster, path):
    with open_connection(cluster) as connection:
        connection.request("GET", path, headers={"Content-Length": str(2 * MEBIBYTE)})
        assert b"larger than the limit of 0 bytes" in connection.getresponse().read()

"""Writes that are abandoned or repeated never undo or drop an acknowledged one."""

import contextlib
import http.client
import json
import socket
import time
from urllib.parse import urlsplit

import pytest
from support.client import encode_json_lines

GATEWAY_WRITE_TIMEOUT_S = 10


def open_connection(url):
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=120)
    connection.request("GET", "/healthz")
    connection.getresponse().read()
    return connection


@pytest.mark.parametrize("is_connection_closed", [True, False])
def test_a_paused_gateway_drops_abandoned_writes(start_cluster, is_connection_closed):
    cluster = start_cluster()
    bulk_ids = [f"bulk-{index}" for index in range(20)]
    requests = [
        ("PUT", "/v1/passages/deleted", b'{"text": "late"}'),
        ("PUT", "/v1/passages/edited", b'{"text": "late"}'),
        ("DELETE", "/v1/passages/restored", None),
        ("POST", "/v1/bulk", encode_json_lines({"id": name, "text": "late"} for name in bulk_ids)),
    ]
    connections = [open_connection(cluster.urls[1]) for _ in requests]
    cluster.pause_processes("gateway-1")
    for connection, request in zip(connections, requests, strict=True):
        connection.request(*request)
        if is_connection_closed:  # The gateway sees the FIN of a close, and the test can await its response.
            connection.sock.shutdown(socket.SHUT_WR)
    for passage_id in ["deleted", *bulk_ids]:
        cluster.client.delete_passage(passage_id)
    for passage_id in ["edited", "restored"]:
        cluster.client.put_passage(passage_id, "current")
    time.sleep(0 if is_connection_closed else GATEWAY_WRITE_TIMEOUT_S + 0.1)
    cluster.resume_processes("gateway-1")

    for connection in connections:
        with contextlib.closing(connection):
            connection.getresponse().read()
    assert [name for name in ["deleted", *bulk_ids] if cluster.client.get_passage(name)] == []
    assert [cluster.client.get_passage(name)["text"] for name in ["edited", "restored"]] == ["current"] * 2


def test_a_reused_idempotency_key_applies_every_line_of_other_content(start_cluster):
    client = start_cluster().client
    lines = [{"id": f"p{index}", "text": f"clause {index}"} for index in range(20)]
    deletes = [{"id": line["id"], "delete": True} for line in lines]
    edited = [lines[0] | {"text": "amended"}, *lines[1:]]
    bodies = [lines, edited, lines[::-1], [*lines, {"id": "extra", "text": "x"}], [*lines, {"id": "invalid"}]]
    for body in bodies:
        for expected_count in (len(lines), 0):  # The second request is a repetition.
            client.send_bulk(body, {"Idempotency-Key": "sync"}).expect_json()
            assert sum(client.get_passage(line["id"]) is not None for line in lines) == expected_count
            client.load_passages(deletes)


@contextlib.contextmanager
def abandon_request(cluster, method, path, body):
    """Send a request to the paused gateway-1, and close it. That gateway handles it after the block."""
    with contextlib.closing(open_connection(cluster.urls[1])) as connection:
        cluster.pause_processes("gateway-1")
        connection.request(method, path, json.dumps(body))
        connection.sock.shutdown(socket.SHUT_WR)
        yield
        cluster.resume_processes("gateway-1")
        connection.getresponse().read()


def test_a_paused_gateway_drops_an_abandoned_declaration_and_first_key(start_cluster):
    cluster = start_cluster(shards=2)
    with abandon_request(cluster, "PUT", "/v1/schema/signed", {"type": "date", "format": "mdy"}):
        cluster.client.declare_field("signed", "date", "dmy")
    [field] = cluster.client.send_request("GET", "/v1/schema").expect_json()["fields"]
    assert field["format"] == "dmy"

    with abandon_request(cluster, "POST", "/v1/keys", {"name": "root", "role": "admin"}):
        pass
    assert cluster.client.send_request("GET", "/v1/keys").expect_json() == {"keys": []}

"""A close_notify abandons a request, although the client keeps its TCP connection open."""

import contextlib
import http.client
import json
import socket
import ssl
from urllib.parse import urlsplit

import pytest

pytestmark = pytest.mark.xdist_group("abandoned_tls_requests")


def open_connection(secured):
    """Return a TLS socket to gateway-1 that has no unread input."""
    url = urlsplit(secured.cluster.urls[1])
    connection = secured.create_ssl_context().wrap_socket(
        socket.create_connection((url.hostname, url.port), timeout=120), server_hostname=url.hostname
    )
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # The alert must not wait for an ACK.
    connection.sendall(format_request(secured, "GET", "/v1/schema"))
    with connection.makefile("rb") as stream:
        read_status(stream)
    return connection


def format_request(secured, method, path, body=None):
    content = "" if body is None else json.dumps(body)
    return (
        f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {secured.admin_secret}\r\n"
        f"Content-Length: {len(content)}\r\n\r\n{content}"
    ).encode()


def read_status(stream):
    status = int(stream.readline().split()[1])
    stream.read(int(http.client.parse_headers(stream)["Content-Length"]))
    return status


@contextlib.contextmanager
def abandon_request(secured, request):
    """Send request and a close_notify to the paused gateway-1, which handles them after the block.

    Yield a list, which then gets the status of the response.
    """
    statuses = []
    with open_connection(secured) as connection:
        secured.cluster.pause_processes("gateway-1")
        try:
            connection.sendall(request)
            connection.setblocking(False)
            with pytest.raises(ssl.SSLWantReadError):
                connection.unwrap()
            connection.settimeout(120)
            yield statuses
        finally:
            secured.cluster.resume_processes("gateway-1")
        with connection.makefile("rb") as stream:
            statuses.append(read_status(stream))


# The gateway reads 4 KiB at first, and nothing behind a pipelined request, so the alert stays in its socket.
@pytest.mark.parametrize("pipelined_count", [0, 100])
def test_an_abandoned_put_revives_no_passage(secured, pipelined_count):
    put = format_request(secured, "PUT", "/v1/passages/deleted", {"text": "late"})
    with abandon_request(secured, put + format_request(secured, "GET", "/healthz") * pipelined_count):
        secured.admin.delete_passage("deleted")
    assert secured.admin.get_passage("deleted") is None


def test_an_abandoned_drain_undoes_no_undrain(secured):
    with abandon_request(secured, format_request(secured, "PUT", "/v1/drains/node-2")) as statuses:
        secured.admin.send_request("DELETE", "/v1/drains/node-2").expect_json()
    assert statuses == [503]


def test_an_abandoned_declaration_replaces_no_later_one(secured):
    request = format_request(secured, "PUT", "/v1/schema/signed", {"type": "date", "format": "mdy"})
    with abandon_request(secured, request):
        secured.admin.declare_field("signed", "date", "dmy")
    [field] = secured.admin.send_request("GET", "/v1/schema").expect_json()["fields"]
    assert field["format"] == "dmy"


def test_an_abandoned_request_creates_no_wall(secured):
    secured.admin.put_passage("walled", "Draft", {"matter": "m1"})
    wall = {"filter": {"matter": "m1"}, "deny": ["group:sales"]}
    put = format_request(secured, "PUT", "/v1/walls/late", wall)
    with abandon_request(secured, put + format_request(secured, "GET", "/healthz") * 100) as statuses:
        pass
    assert (statuses, secured.admin.send_request("GET", "/v1/walls").expect_json()["walls"]) == ([503], [])


def test_pipelined_writes_are_applied_whole(secured):
    texts = [f"Clause {index}. " + "The tenant pays the rent. " * 40 * index for index in range(20)]
    with open_connection(secured) as connection, connection.makefile("rb") as stream:
        for index, text in enumerate(texts):
            connection.sendall(format_request(secured, "PUT", f"/v1/passages/p{index}", {"text": text}))
        assert [read_status(stream) for _ in texts] == [200] * len(texts)
    assert [secured.admin.get_passage(f"p{index}")["text"] for index in range(len(texts))] == texts

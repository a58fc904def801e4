"""A key and a wall bind a request however its head and body are divided among TCP segments."""

import contextlib
import http.client
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from support.keys import connect, create_admin_key
from support.walls import create_key, put_wall

SEARCH_BODY = json.dumps({"query": "merger", "timeout_ms": 30_000}).encode()


def make_head(secret, body, request_line="POST /v1/search"):
    return (
        f"{request_line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {secret}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n"
    ).encode()


class RawConnection:
    def __init__(self, url):
        address = urlsplit(url)
        self.socket = socket.create_connection((address.hostname, address.port), timeout=60)
        self._reader = self.socket.makefile("rb")

    def close(self):
        self._reader.close()
        self.socket.close()

    def read_result(self):
        """Return the sorted IDs of a search's hits, or the status of any other response."""
        status = int(self._reader.readline().split()[1])
        headers = http.client.parse_headers(self._reader)
        body = json.loads(self._reader.read(int(headers["Content-Length"])))
        return sorted(hit["id"] for hit in body["hits"]) if "hits" in body else status


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=1)


@pytest.fixture
def admin(cluster):
    client = connect(cluster, create_admin_key(cluster.client, "root"))
    for matter in ("open", "closed"):
        client.put_passage(matter, "Merger terms.", {"matter": matter})
    return client


def test_each_request_of_a_connection_is_authorized_when_its_body_has_arrived(cluster, admin):
    secret, other_secret = create_key(admin, "ann"), create_key(admin, "bob")
    head = make_head(secret, SEARCH_BODY)
    put_body = b'{"text": "Merger draft."}'
    with contextlib.closing(RawConnection(cluster.urls[1])) as connection:
        connection.socket.sendall(head + SEARCH_BODY + head + SEARCH_BODY[:5])
        assert connection.read_result() == ["closed", "open"]
        put_wall(admin, "falcon", {"matter": "closed"}, deny=["key:ann"])
        requests = [
            make_head(other_secret, SEARCH_BODY) + SEARCH_BODY,
            make_head("unknown", SEARCH_BODY) + SEARCH_BODY,
            make_head(secret, put_body, "PUT /v1/passages/draft") + put_body,
            head + SEARCH_BODY,
        ]
        connection.socket.sendall(SEARCH_BODY[5:] + b"".join(requests) + head)
        assert [connection.read_result() for _ in range(5)] == [
            ["open"],
            ["closed", "open"],
            401,
            403,
            ["open"],
        ]
        admin.send_request("DELETE", "/v1/keys/ann").expect_json()
        connection.socket.sendall(SEARCH_BODY + head + SEARCH_BODY)
        assert [connection.read_result() for _ in range(2)] == [401, 401]
    assert admin.get_passage("draft") is None


def test_put_in_the_same_batch_as_a_hiding_put_cannot_replace_it(cluster, admin):
    secret = create_key(admin, "ann", "write")
    put_wall(admin, "falcon", {"matter": "closed"}, deny=["key:ann"])
    admin_secret = create_admin_key(admin, "clerk")

    def put_passage(passage_id, is_hidden):
        body = {"text": "Merger terms.", "metadata": {"matter": "closed" if is_hidden else "open"}}
        with contextlib.closing(connect(cluster, admin_secret if is_hidden else secret, is_hidden)) as client:
            return client.send_request("PUT", f"/v1/passages/{passage_id}", body).status

    with ThreadPoolExecutor(16) as executor:
        passage_ids = [f"draft-{index // 4}" for index in range(800)]
        statuses = list(executor.map(put_passage, passage_ids, [0, 1, 0, 0] * 200))
    assert set(statuses[1::4]) == {200} and set(statuses) == {200, 403}
    assert admin.count_passages({"matter": "closed"}) == 201

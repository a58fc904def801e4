"""A thin HTTP client that never retries, so that tests see every reply."""

import http.client
import json
import select
from dataclasses import dataclass
from urllib.parse import quote, urlsplit

CONNECTION_ERRORS = (OSError, http.client.HTTPException)


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self):
        return json.loads(self.body)

    def expect_json(self, status=200):
        """Return the parsed body, asserting the status."""
        assert self.status == status, f"expected status {status}, got {self.status}: {self.body[:1000]!r}"
        return self.parse_json()

    def expect_error(self, *statuses):
        """Return the error's message, asserting one of the statuses and the documented error shape."""
        assert self.status in statuses, f"expected status {statuses}, got {self.status}: {self.body[:1000]!r}"
        error = self.parse_json()["error"]
        assert isinstance(error["code"], str) and error["code"] and error["message"], error
        return error["message"]


def make_passage_path(passage_id):
    return "/v1/passages/" + quote(passage_id, safe="")


def encode_json_lines(records):
    return "".join(json.dumps(record, ensure_ascii=False) + "\n" for record in records).encode()


class Client:
    """One keep-alive connection to a gateway. Not thread-safe. headers go with every request."""

    def __init__(self, url, timeout_s=120, headers=None, ssl_context=None):
        self.url = url
        self._headers = headers or {}
        address = urlsplit(url)
        if address.scheme == "https":
            self._connection = http.client.HTTPSConnection(
                address.netloc, timeout=timeout_s, context=ssl_context
            )
        else:
            self._connection = http.client.HTTPConnection(address.netloc, timeout=timeout_s)

    def close(self):
        self._connection.close()

    def send_request(self, method, path, body=None, headers=None):
        """Return the Response, or raise one of CONNECTION_ERRORS. A dict or list body is sent as JSON."""
        if isinstance(body, dict | list):
            body = json.dumps(body).encode()
        content_type = {} if body is None else {"Content-Type": "application/json"}
        self._discard_closed_connection()
        try:
            self._connection.request(method, path, body, content_type | self._headers | (headers or {}))
            response = self._connection.getresponse()
            return Response(response.status, response.headers, response.read())
        except CONNECTION_ERRORS:
            self.close()
            raise

    def put_passage(self, passage_id, text, metadata=None, headers=None):
        """Return the acknowledged version."""
        body = {"text": text} if metadata is None else {"text": text, "metadata": metadata}
        return self.send_request("PUT", make_passage_path(passage_id), body, headers).expect_json()["version"]

    def delete_passage(self, passage_id, headers=None):
        """Return the acknowledged version."""
        return self.send_request("DELETE", make_passage_path(passage_id), None, headers).expect_json()[
            "version"
        ]

    def get_passage(self, passage_id):
        """Return the passage, or None for a 404."""
        response = self.send_request("GET", make_passage_path(passage_id))
        return None if response.status == 404 else response.expect_json()

    def send_bulk(self, records, headers=None):
        """POST records (dicts, or the raw bytes) to /v1/bulk and return the Response."""
        body = records if isinstance(records, bytes) else encode_json_lines(records)
        headers = {"Content-Type": "application/x-ndjson"} | (headers or {})
        return self.send_request("POST", "/v1/bulk", body, headers)

    def load_passages(self, passages, batch_size=1000):
        """Write passages in bulk, asserting that each one is acknowledged."""
        for start in range(0, len(passages), batch_size):
            batch = passages[start : start + batch_size]
            reply = self.send_bulk(batch).expect_json()
            assert (reply["acknowledged"], reply["errors"][:3]) == (len(batch), [])

    def search(self, query, **fields):
        """Return the answer. timeout_ms defaults to 30 s here, so that a slow machine gives full answers."""
        body = {"query": query, "timeout_ms": 30_000} | fields
        return self.send_request("POST", "/v1/search", body).expect_json()

    def count_passages(self, search_filter=None, **fields):
        return self.send_request("POST", "/v1/count", {"filter": search_filter, **fields}).expect_json()[
            "count"
        ]

    def list_passages(self, search_filter=None, limit=1000, **fields):
        """Return the passages of all pages."""
        passages, body = [], {"filter": search_filter, "limit": limit, **fields}
        while True:
            page = self.send_request("POST", "/v1/list", body).expect_json()
            assert len(page["passages"]) <= limit
            passages += page["passages"]
            if page["next_cursor"] is None:
                return passages
            body["cursor"] = page["next_cursor"]

    def declare_field(self, field, field_type="keyword", field_format=None):
        body = {"type": field_type, "format": field_format}
        self.send_request("PUT", "/v1/schema/" + quote(field, safe=""), body).expect_json()

    def get_cluster_state(self):
        return self.send_request("GET", "/v1/cluster").expect_json()

    def inject_fault(self, **fields):
        return self.send_request("POST", "/v1/faults", fields).expect_json()

    def _discard_closed_connection(self):
        """An idle connection that is readable has been closed by the server."""
        if self._connection.sock is not None:
            poller = select.poll()
            poller.register(self._connection.sock, select.POLLIN)
            if poller.poll(0):
                self.close()

"""The record of what clients sent and received. Times are time.monotonic(), shared by local processes."""

import json
import time
import uuid
from array import array
from dataclasses import dataclass, field

import xxhash

from .client import CONNECTION_ERRORS, Client, make_passage_path

ACKNOWLEDGED = "acknowledged"
REJECTED = "rejected"
UNKNOWN = "unknown"

NO_REPLY = 0  # The status of a request whose connection failed or timed out.


def compute_content_key(passage_id, text, metadata):
    """Identifies the put that a read observed. A history must not put the same content twice."""
    return xxhash.xxh3_64_intdigest(repr((passage_id, text, sorted(metadata.items()))).encode())


@dataclass(slots=True)
class Write:
    passage_id: str
    text: str | None  # None for a delete.
    metadata: dict
    start: float
    end: float
    outcome: str
    version: int | None = None  # Bulk replies carry no versions.


@dataclass(slots=True)
class Get:
    passage_id: str
    start: float
    end: float
    content_key: int | None  # None for a 404.
    version: int | None = None
    is_final: bool = False  # Sent after every other operation on a healed cluster.


@dataclass(slots=True)
class Search:
    query: str
    k: int
    search_filter: dict | None
    allow_partial: bool
    start: float
    end: float
    status: int
    schedule_delay_s: float = 0.0
    space: str | None = None
    partial: bool = False
    shard_counts: tuple = ()  # (total, searched)
    excluded: tuple = ()  # (shard, reason) pairs
    packed_hits: array | None = None  # content key, distance and version of each hit

    @property
    def is_full(self):
        return self.status == 200 and not self.partial

    def set_answer(self, answer):
        self.space = answer["space"]
        self.partial = answer["partial"]
        self.shard_counts = (answer["shards"]["total"], answer["shards"]["searched"])
        self.excluded = tuple((entry["shard"], entry["reason"]) for entry in answer["shards"]["excluded"])
        self.packed_hits = array("Q")
        for hit in answer["hits"]:
            content_key = compute_content_key(hit["id"], hit["text"], hit["metadata"])
            self.packed_hits.extend((content_key, hit["distance"], hit["version"]))

    def unpack_hits(self):
        values = self.packed_hits
        return list(zip(values[0::3], values[1::3], values[2::3], strict=True))


@dataclass
class History:
    writes: list = field(default_factory=list)
    gets: list = field(default_factory=list)
    searches: list = field(default_factory=list)

    def extend(self, other):
        self.writes += other.writes
        self.gets += other.gets
        self.searches += other.searches

    def add_loaded_passages(self, passages):
        """Record passages that were acknowledged before any other operation began."""
        now = time.monotonic()
        self.writes += [
            Write(passage["id"], passage["text"], passage.get("metadata", {}), now, now, ACKNOWLEDGED)
            for passage in passages
        ]

    def count_operations(self):
        outcomes = [write.outcome for write in self.writes]
        answers = [search.partial for search in self.searches if search.status == 200]
        return {
            "full_answers": answers.count(False),
            "partial_answers": answers.count(True),
            "failed_searches": len(self.searches) - len(answers),
            "gets": len(self.gets),
        } | {f"{outcome}_writes": outcomes.count(outcome) for outcome in (ACKNOWLEDGED, REJECTED, UNKNOWN)}


def classify_status(status):
    if status == 200:
        return ACKNOWLEDGED
    return REJECTED if 400 <= status < 500 else UNKNOWN


def combine_outcomes(earlier, later):
    """The outcome of two attempts of one write: a rejected retry says nothing about the first attempt."""
    return next(outcome for outcome in (ACKNOWLEDGED, UNKNOWN, REJECTED) if outcome in (earlier, later))


class Recorder:
    """Sends each request to a random gateway and appends it to history. One instance per thread."""

    def __init__(self, urls, history, generator, timeout_s=15):
        self.history = history
        self._clients = [Client(url, timeout_s) for url in urls]
        self._generator = generator
        self._failure_times = {}

    def close(self):
        for client in self._clients:
            client.close()

    def write_passage(self, passage_id, text, metadata, retry_timeout_s=0):
        """Put, or delete if text is None. Retries with one Idempotency-Key for up to retry_timeout_s."""
        method, body = ("DELETE", None) if text is None else ("PUT", {"text": text, "metadata": metadata})
        write = Write(passage_id, text, metadata, time.monotonic(), 0, REJECTED)
        for status, reply in self._send_attempts(
            method, make_passage_path(passage_id), body, retry_timeout_s
        ):
            write.outcome = combine_outcomes(write.outcome, classify_status(status))
            if status == 200:
                write.version = reply["version"]
                break
        write.end = time.monotonic()
        self.history.writes.append(write)
        return write

    def write_bulk(self, changes, retry_timeout_s=0):
        """Send (passage_id, text, metadata) changes of distinct IDs in one request, like write_passage()."""
        start = time.monotonic()
        writes = [Write(*change, start, 0, REJECTED) for change in changes]
        body = "\n".join(
            json.dumps(
                {"id": passage_id}
                | ({"delete": True} if text is None else {"text": text, "metadata": metadata})
            )
            for passage_id, text, metadata in changes
        ).encode()
        for status, reply in self._send_attempts("POST", "/v1/bulk", body, retry_timeout_s):
            line_statuses = {error["line"]: error["status"] for error in reply["errors"]} if reply else {}
            assert not reply or reply["acknowledged"] + len(line_statuses) == len(writes), reply
            for line, write in enumerate(writes, 1):
                if write.outcome != ACKNOWLEDGED:
                    outcome = classify_status(line_statuses.get(line, status))
                    write.outcome = combine_outcomes(write.outcome, outcome)
                    write.end = time.monotonic()
            if all(write.outcome == ACKNOWLEDGED for write in writes):
                break
        self.history.writes += writes
        return writes

    def get_passage(self, passage_id, is_final=False):
        """Return (status, passage or None). Only a 200 or a 404 is recorded."""
        start = time.monotonic()
        status, passage = self._send_request("GET", make_passage_path(passage_id))
        if status in (200, 404):
            get = Get(passage_id, start, time.monotonic(), None, None, is_final)
            if passage:
                get.content_key = compute_content_key(passage["id"], passage["text"], passage["metadata"])
                get.version = passage["version"]
            self.history.gets.append(get)
        return status, passage

    def search(self, query, k=10, search_filter=None, allow_partial=True, schedule_delay_s=0.0):
        body = {"query": query, "k": k, "allow_partial": allow_partial}
        if search_filter:
            body["filter"] = search_filter
        start = time.monotonic()
        status, answer = self._send_request("POST", "/v1/search", body)
        end = time.monotonic()
        search = Search(query, k, search_filter, allow_partial, start, end, status, schedule_delay_s)
        if answer:
            search.set_answer(answer)
        self.history.searches.append(search)
        return search

    def _send_attempts(self, method, path, body, retry_timeout_s):
        deadline = time.monotonic() + retry_timeout_s
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        yield self._send_request(method, path, body, headers)
        while time.monotonic() < deadline:
            time.sleep(0.05)
            yield self._send_request(method, path, body, headers)

    def _send_request(self, method, path, body=None, headers=None):
        """Return (status, parsed body of a 200). Avoids a gateway for a second after a connection error."""
        now = time.monotonic()
        healthy = [client for client in self._clients if now > self._failure_times.get(client.url, 0) + 1]
        client = self._generator.choice(healthy or self._clients)
        try:
            response = client.send_request(method, path, body, headers)
        except CONNECTION_ERRORS:
            self._failure_times[client.url] = time.monotonic()
            return NO_REPLY, None
        return response.status, response.parse_json() if response.status == 200 else None

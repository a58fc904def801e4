"""The conversion of searches and their answers, and the method that sends many at once."""

import itertools
import time
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence
from dataclasses import fields
from typing import Any

from driftless.errors import DriftlessError, PartialAnswerError, RequestError, UnavailableError
from driftless.gateway import Request, is_retryable
from driftless.json_codec import encode_json
from driftless.models import ExcludedShard, Highlight, Hit, JsonObject, SearchAnswer
from driftless.transport import Transport

# How much longer than timeout_ms a search waits for a gateway before it tries the next.
SEARCH_GRACE_PERIOD_S = 2.0
# A gateway runs this many searches of one request at once.
CONCURRENT_SEARCH_COUNT = 32
MAX_REQUEST_SEARCH_COUNT = 256
FULL_REQUEST_BYTES = 512 * 1024
RETRY_DELAY_S = 0.5

HIT_DEFAULTS: JsonObject = {field.name: None for field in fields(Hit)} | {"text": ""}


def complete_fields(names: Sequence[str] | None) -> list[str] | None:
    """Adds the members that every Hit has, which cost no read."""
    return None if names is None else ["id", "distance", "score", "version", *names]


def convert_highlights(passage: JsonObject) -> JsonObject:
    if "highlights" not in passage:
        return passage
    return passage | {"highlights": [Highlight(each["start"], each["end"]) for each in passage["highlights"]]}


def convert_hit(hit: JsonObject) -> Hit:
    """Bypasses the __init__ of the frozen dataclass, which takes longer than parsing the hit."""
    values: JsonObject = {**HIT_DEFAULTS, "metadata": {}, **convert_highlights(hit)}
    if len(values) > len(HIT_DEFAULTS):  # A member that Hit lacks, such as layout.
        values = {name: values[name] for name in HIT_DEFAULTS}
    result = object.__new__(Hit)
    object.__setattr__(result, "__dict__", values)
    return result


def convert_result(reply: JsonObject) -> SearchAnswer | DriftlessError:
    """Takes the reply to a search, or an element of the reply to several."""
    if "error" in reply:
        code, message = reply["error"]["code"], reply["error"]["message"]
        is_transient = is_retryable(reply["status"])
        return UnavailableError(message) if is_transient else RequestError(reply["status"], code, message)
    hits = [convert_hit(hit) for hit in reply["hits"]]
    answer = SearchAnswer(hits, reply["space"], reply["took_ms"], reply.get("next_cursor"))
    if not reply["partial"]:
        return answer
    shards = [ExcludedShard(shard["shard"], shard["reason"]) for shard in reply["shards"]["excluded"]]
    return PartialAnswerError(answer, shards)


def split_requests(bodies: Iterator[bytes]) -> Iterator[list[bytes]]:
    for first_body in bodies:
        request_bodies, byte_count = [first_body], len(first_body)
        for body in itertools.islice(bodies, MAX_REQUEST_SEARCH_COUNT - 1):
            request_bodies.append(body)
            if (byte_count := byte_count + len(body)) >= FULL_REQUEST_BYTES:
                break
        yield request_bodies


class SearchListMethods:
    _transport: Transport

    async def run_searches(
        self, searches: Iterable[Mapping[str, Any]], *, priority: str = "batch", timeout_ms: int = 10_000
    ) -> AsyncIterator[SearchAnswer | DriftlessError]:
        """Sends many searches in few requests, and yields their results in order.

        A search maps the parameters of search() to values. priority and timeout_ms are their defaults.
        A search that fails yields the exception that search() would raise, after the same retries.
        """
        max_timeout_ms = timeout_ms

        def encode_search(search: Mapping[str, Any]) -> bytes:
            nonlocal max_timeout_ms
            body: JsonObject = {"priority": priority, "timeout_ms": timeout_ms, **search}
            max_timeout_ms = max(max_timeout_ms, body["timeout_ms"])
            return encode_json(body | {"fields": complete_fields(body.get("fields"))})

        for bodies in split_requests(map(encode_search, searches)):
            for result in await self._send_searches(bodies, max_timeout_ms):
                yield result

    async def _send_searches(
        self, bodies: list[bytes], timeout_ms: int
    ) -> list[SearchAnswer | DriftlessError]:
        results: dict[int, SearchAnswer | DriftlessError] = {}
        open_indexes = list(range(len(bodies)))
        deadline_s = time.monotonic() + self._transport.retry_timeout_s
        while True:
            body = b'{"searches":[' + b",".join(bodies[index] for index in open_indexes) + b"]}"
            round_count = -(-len(open_indexes) // CONCURRENT_SEARCH_COUNT)
            timeout_s = round_count * timeout_ms / 1000 + SEARCH_GRACE_PERIOD_S
            reply = await self._transport.send_request(
                Request("POST", "/v1/searches", body, timeout_s=timeout_s)
            )
            results.update(zip(open_indexes, map(convert_result, reply["results"]), strict=True))
            open_indexes = [index for index in open_indexes if isinstance(results[index], UnavailableError)]
            if not open_indexes or time.monotonic() + RETRY_DELAY_S >= deadline_s:
                return list(results.values())
            (await self._transport.sleep(RETRY_DELAY_S))

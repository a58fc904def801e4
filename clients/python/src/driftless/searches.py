"""The conversion of searches and their answers, and the method that sends many at once."""

import math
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
# A gateway refuses a longer timeout_ms, which could overflow the timeout of a socket.
MAX_TIMEOUT_MS = 60_000
# The statuses with which one search can get its whole request refused.
INVALID_BODY_STATUSES = (400, 413)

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


def split_requests(bodies: Iterator[bytes | RequestError]) -> Iterator[list[bytes | RequestError]]:
    request_bodies: list[bytes | RequestError] = []
    byte_count = 0
    for body in bodies:
        request_bodies.append(body)
        byte_count += len(body) if isinstance(body, bytes) else 0
        if len(request_bodies) == MAX_REQUEST_SEARCH_COUNT or byte_count >= FULL_REQUEST_BYTES:
            yield request_bodies
            request_bodies, byte_count = [], 0
    if request_bodies:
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

        def encode_search(search: Mapping[str, Any]) -> bytes | RequestError:
            nonlocal max_timeout_ms
            try:
                body: JsonObject = {"priority": priority, "timeout_ms": timeout_ms, **search}
                max_timeout_ms = min(max(max_timeout_ms, body["timeout_ms"] or 0), MAX_TIMEOUT_MS)
                return encode_json(body | {"fields": complete_fields(body.get("fields"))})
            except (TypeError, ValueError) as error:
                return RequestError(400, "invalid_argument", f"cannot encode the search: {error}")

        for bodies in split_requests(map(encode_search, searches)):
            valid_bodies = [body for body in bodies if isinstance(body, bytes)]
            results = iter(await self._repeat_searches(valid_bodies, float(max_timeout_ms)))
            for body in bodies:
                yield next(results) if isinstance(body, bytes) else body

    async def _repeat_searches(
        self, bodies: list[bytes], timeout_ms: float
    ) -> list[SearchAnswer | DriftlessError]:
        """Repeats the unavailable searches. A reply holds only 128 MiB, so progress restarts the retry timeout."""
        results: dict[int, SearchAnswer | DriftlessError] = {}
        open_indexes = list(range(len(bodies)))
        deadline_s = math.inf
        while open_indexes:
            try:
                new_results = await self._send_searches([bodies[index] for index in open_indexes], timeout_ms)
            except UnavailableError as error:  # The transport has already retried.
                results.update(dict.fromkeys(open_indexes, error))
                break
            results.update(zip(open_indexes, new_results, strict=True))
            open_indexes = [index for index in open_indexes if isinstance(results[index], UnavailableError)]
            if len(open_indexes) < len(new_results):
                deadline_s = math.inf
            else:
                deadline_s = min(deadline_s, time.monotonic() + self._transport.retry_timeout_s)
            if not open_indexes or time.monotonic() + RETRY_DELAY_S >= deadline_s:
                break
            await self._transport.sleep(RETRY_DELAY_S)
        return list(results.values())

    async def _send_searches(
        self, bodies: list[bytes], timeout_ms: float
    ) -> list[SearchAnswer | DriftlessError]:
        """Halves a request whose body is refused, until the search that causes it is alone."""
        round_count = -(-len(bodies) // CONCURRENT_SEARCH_COUNT)
        request = Request(
            "POST",
            "/v1/searches",
            b'{"searches":[' + b",".join(bodies) + b"]}",
            timeout_s=round_count * timeout_ms / 1000 + SEARCH_GRACE_PERIOD_S,
            # Each search of the previous request delays a key with a max_rate.
            is_rate_limit_expected=True,
        )
        try:
            reply = await self._transport.send_request(request)
        except RequestError as error:
            if len(bodies) == 1 or error.status not in INVALID_BODY_STATUSES:
                return [error] * len(bodies)
        else:
            return list(map(convert_result, reply["results"]))
        middle = len(bodies) // 2
        first_results = await self._send_searches(bodies[:middle], timeout_ms)
        return first_results + await self._send_searches(bodies[middle:], timeout_ms)

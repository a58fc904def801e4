"""One gateway's load, latency and responses, apart from the HTTP library that reaches it."""

import math
import os
import re
import socket
import ssl
import struct
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Literal, Protocol
from urllib.parse import urlsplit

from driftless.errors import RequestError
from driftless.json_codec import decode_json
from driftless.models import JsonObject

CONNECT_TIMEOUT_S = 3.0
INVALID_HEADER_CHARACTER = re.compile(r"[\x00-\x08\x0a-\x1f\x7f\ud800-\udfff]")
# A gateway that fails at once has no open requests, so it ranks last for this long.
AVOIDANCE_S = 5.0
# A stalled gateway would attract all requests, so a search that a hedge has ended counts as open for this long.
ABANDONED_SEARCH_PENALTY_S = 1.0
MAX_ABANDONED_SEARCH_COUNT = 128
# A gateway's mean latency gives each search this weight, and halves in this time without one.
LATENCY_SAMPLE_WEIGHT = 0.05
LATENCY_HALF_LIFE_S = 2.0
# Smaller differences between latencies do not matter.
LATENCY_OFFSET_S = 0.005
# A gateway that takes twice as long as the others then gets too few requests to set the 99th percentile.
LATENCY_EXPONENT = 4


def is_retryable(status: int) -> bool:
    return status == 429 or status >= 500


def set_reset_on_close(connection_socket: socket.socket, is_enabled: bool) -> None:
    """While enabled, a close or the end of the process discards the data that the peer has not acknowledged."""
    connection_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_enabled, 0))


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: bytes | None = None
    idempotency_key: str | None = None
    """Set for every write of passages, walls or declarations."""
    timeout_s: float = 15.0
    """The longest silence of one gateway. A gateway itself retries a write for 10 s."""
    headers: dict[str, str] = field(default_factory=dict, hash=False)
    ids: Sequence[str] | None = field(default=None, hash=False)
    """The passage or document that each line of a write changes. None for a change by filter."""
    subject: Literal["passages", "walls", "schema"] = "passages"
    """What a write changes. One of walls or of the schema is sent at most once, since 0.3.0 ignores its key."""
    is_unkeyed_change: bool = False
    """Set for a change whose repetition no gateway recognizes, and that is safe to repeat."""
    is_rate_limit_expected: bool = False
    """Whether the retry timeout starts only after the first Retry-After."""
    may_hedge: bool = False
    """Set for a search that is cheap enough to be sent to two gateways at once."""

    def __post_init__(self) -> None:
        """A write with an invalid header could be neither sent nor cancelled."""
        for name, value in {**self.headers, "Idempotency-Key": self.idempotency_key or ""}.items():
            if not isinstance(value, str):
                raise TypeError(f"the header {name} must be a str, got {value!r}")
            if INVALID_HEADER_CHARACTER.search(value):
                raise ValueError(
                    f"the header {name} must have no control character or surrogate, got {value!r}"
                )


@dataclass(frozen=True)
class Attempt:
    """The result of sending a request to one gateway."""

    reply: JsonObject | None = None
    """Set if the status is 200."""
    rejection: RequestError | None = None
    failure: str = ""
    is_outcome_unknown: bool = False
    retry_after_s: float = 0.0
    is_refusal: bool = False
    """Whether the status is 429."""


class Hedge(Protocol):
    """The repetition of a search on another gateway."""

    def compute_wait_s(self) -> float:
        """Returns the time until the next call of try_start."""

    def try_start(self) -> bool:
        """If it returns True, call send_request once, and this method no more."""

    async def send_request(self) -> Attempt | None:
        """Returns None unless the result is a full answer."""


class HedgeAnswered(Exception):  # noqa: N818
    def __init__(self, attempt: Attempt) -> None:
        self.attempt = attempt


class Gateway(ABC):
    """A subclass holds the keep-alive connections."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None, headers: dict[str, str]) -> None:
        self._address = urlsplit(url)
        if self._address.scheme not in ("http", "https") or not self._address.hostname:
            raise ValueError(f"url must start with http:// or https:// and name a host, got {url!r}")
        self._url = url
        self._ssl_context = ssl_context
        self._headers = headers | {"Content-Type": "application/json"}
        # A forked process has none of its parent's requests. There is no lock, which fork could copy while held.
        self._open_requests_by_pid: dict[int, set[object]] = {}
        self._failure_time_s = -math.inf
        self._mean_latency_s = 0.0
        self._sample_time_s = -math.inf
        self._abandonment_times_s: deque[float] = deque(maxlen=MAX_ABANDONED_SEARCH_COUNT)
        self.response_time_s = -math.inf

    def compute_cost(self) -> float:
        """The open requests, weighted by the recent latency of searches."""
        request_count = self.count_open_requests()
        min_time_s = time.monotonic() - ABANDONED_SEARCH_PENALTY_S
        if self._abandonment_times_s and self._abandonment_times_s[-1] > min_time_s:
            request_count += sum(time_s > min_time_s for time_s in self._abandonment_times_s.copy())
        return request_count * (self._estimate_latency_s() + LATENCY_OFFSET_S) ** LATENCY_EXPONENT

    def record_abandoned_search(self, age_s: float) -> None:
        self._abandonment_times_s.append(time.monotonic())
        self.record_search_latency(age_s)

    def record_search_latency(self, latency_s: float) -> None:
        mean_s = self._estimate_latency_s()
        self._mean_latency_s = mean_s + LATENCY_SAMPLE_WEIGHT * (latency_s - mean_s)
        self._sample_time_s = time.monotonic()

    def _estimate_latency_s(self) -> float:
        return self._mean_latency_s * math.pow(
            2, (self._sample_time_s - time.monotonic()) / LATENCY_HALF_LIFE_S
        )

    def count_open_requests(self) -> int:
        return len(self._open_requests_by_pid.get(os.getpid(), ()))

    def get_recent_failure_time(self) -> float:
        """The monotonic time of a failure within AVOIDANCE_S that no response has followed, or else -inf."""
        failure_time_s = self._failure_time_s
        return failure_time_s if time.monotonic() - failure_time_s < AVOIDANCE_S else -math.inf

    async def send_request(self, request: Request, hedge: Hedge | None = None) -> Attempt:
        """If hedge gets a full answer first, it abandons request and raises HedgeAnswered."""
        headers = self._headers | request.headers
        if request.idempotency_key is not None:
            headers["Idempotency-Key"] = request.idempotency_key
        open_requests, token = self._open_requests_by_pid.setdefault(os.getpid(), set()), object()
        try:
            open_requests.add(token)
            start_time_s = time.monotonic()
            attempt = await self._exchange_messages(request, headers, hedge)
            if request.path == "/v1/search" and attempt.reply is not None:
                self.record_search_latency(time.monotonic() - start_time_s)
            self._failure_time_s = time.monotonic() if attempt.failure else -math.inf
            return attempt
        finally:
            open_requests.discard(token)

    @abstractmethod
    async def close(self) -> None: ...

    @abstractmethod
    async def _exchange_messages(
        self, request: Request, headers: dict[str, str], hedge: Hedge | None
    ) -> Attempt:
        """Sends request at most once. If it gets no response, it resets the connection."""

    def _parse_response(
        self, status: int, reason: str, get_header: Callable[[str, str], str], body: bytes
    ) -> Attempt:
        self.response_time_s = time.monotonic()
        try:
            reply = decode_json(body)
            if status == 200:
                # A proxy that compresses a response marks its tag as weak.
                etag = get_header("ETag", "").removeprefix("W/")
                return Attempt(reply=reply | {"etag": etag} if etag else reply)
            code, message = reply["error"]["code"], reply["error"]["message"]
            resource = reply["error"].get("resource")
        except (ValueError, KeyError, TypeError):  # A proxy's page, for example.
            code, message = "invalid_response", f"{reason}, with the unexpected body {body[:80]!r}"
            resource = None
        if status != 200 and not is_retryable(status):
            return Attempt(rejection=RequestError(status, code, message, resource))
        retry_after = get_header("Retry-After", "")
        return Attempt(
            failure=f"{self._url}: {message} (status={status})",
            is_outcome_unknown=status != 429,
            retry_after_s=float(retry_after) if retry_after.isdecimal() else 0.0,
            is_refusal=status == 429,
        )

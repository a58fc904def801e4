"""Sends a request to the least busy gateway, and then to the others in turn until one serves it."""

import contextlib
import http.client
import math
import os
import random
import socket
import ssl
import struct
import time
import weakref
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from urllib.parse import urlsplit

from driftless.errors import RequestError, UnavailableError, UnknownOutcomeError
from driftless.json_codec import decode_json
from driftless.models import JsonObject
from driftless.tls import TlsConnection

CONNECT_TIMEOUT_S = 3.0
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 1.0
# A gateway that fails at once has no open requests, so it ranks last for this long.
AVOIDANCE_S = 5.0
# A gateway's mean latency gives each search this weight, and halves in this time without one.
LATENCY_SAMPLE_WEIGHT = 0.05
LATENCY_HALF_LIFE_S = 2.0
# Smaller differences between latencies do not matter.
LATENCY_OFFSET_S = 0.005
# A gateway that takes twice as long as the others then gets too few requests to set the 99th percentile.
LATENCY_EXPONENT = 4
# After a cancellation with one of these statuses, the original request changes nothing.
FINAL_STATUSES = (400, 403, 409, 412, 413)

open_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def close_inherited_sockets() -> None:
    """While a forked process holds a socket, its parent's close or death does not reach the gateway."""
    for inherited_socket in list(open_sockets):
        with contextlib.suppress(OSError):  # It is already closed.
            os.close(inherited_socket.detach())


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=close_inherited_sockets)


def abort_connection(connection: http.client.HTTPConnection) -> None:
    """The shutdown reaches the gateway even if a fork during the connect has copied the socket."""
    if connection.sock is not None:
        with contextlib.suppress(OSError):
            connection.sock.shutdown(socket.SHUT_RDWR)
    connection.close()


def is_reusable(connection: http.client.HTTPConnection) -> bool:
    """False if the peer has closed the idle connection. A write that is sent on it would have an unknown outcome."""
    try:
        connection.sock.setblocking(False)
        connection.sock.recv(1, socket.MSG_PEEK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def is_retryable(status: int) -> bool:
    return status == 429 or status >= 500


def set_reset_on_close(connection: http.client.HTTPConnection, is_enabled: bool) -> None:
    """While enabled, a close or the end of the process discards the data that the peer has not acknowledged."""
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_enabled, 0))


def may_overlap(first_ids: Sequence[str] | None, second_ids: Sequence[str] | None) -> bool:
    """Whether two writes may change the same passage. The arguments are as in Request.ids."""
    if first_ids is None or second_ids is None:
        return True
    first_prefixes = {each.partition("#")[0] for each in first_ids}
    return any(each.partition("#")[0] in first_prefixes for each in second_ids)


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: bytes | None = None
    idempotency_key: str | None = None
    """Set for every write."""
    timeout_s: float = 15.0
    """The longest silence of one gateway. A gateway itself retries a write for 10 s."""
    headers: dict[str, str] = field(default_factory=dict, hash=False)
    ids: Sequence[str] | None = field(default=None, hash=False)
    """The passage or document that each line of a write changes. None for a change by filter."""


@dataclass(frozen=True)
class Attempt:
    """The result of sending a request to one gateway."""

    reply: JsonObject | None = None
    """Set if the status is 200."""
    rejection: RequestError | None = None
    failure: str = ""
    is_outcome_unknown: bool = False
    retry_after_s: float = 0.0


class Gateway:
    """The keep-alive connections to one gateway. Safe across threads and across fork."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None, headers: dict[str, str]) -> None:
        self._address = urlsplit(url)
        if self._address.scheme not in ("http", "https") or not self._address.hostname:
            raise ValueError(f"url must start with http:// or https:// and name a host, got {url!r}")
        self._url = url
        self._ssl_context = ssl_context
        self._headers = headers
        # A forked process must not use its parent's sockets. There is no lock, which fork could copy while held.
        self._idle_connections_by_pid: dict[int, deque[http.client.HTTPConnection]] = {}
        self._open_requests_by_pid: dict[int, set[object]] = {}
        self._failure_time_s = -math.inf
        self._mean_latency_s = 0.0
        self._sample_time_s = -math.inf

    def compute_cost(self) -> float:
        """The open requests, weighted by the recent latency of searches."""
        return (
            self.count_open_requests() * (self._estimate_latency_s() + LATENCY_OFFSET_S) ** LATENCY_EXPONENT
        )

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

    def send_request(self, request: Request) -> Attempt:
        open_requests, token = self._open_requests_by_pid.setdefault(os.getpid(), set()), object()
        try:
            open_requests.add(token)
            start_time_s = time.monotonic()
            attempt = self._exchange_messages(request)
            if request.path == "/v1/search" and attempt.reply is not None:
                self.record_search_latency(time.monotonic() - start_time_s)
            self._failure_time_s = time.monotonic() if attempt.failure else -math.inf
            return attempt
        finally:
            open_requests.discard(token)

    def _exchange_messages(self, request: Request) -> Attempt:
        try:
            connection = self._acquire_connection()
        except OSError as error:
            return Attempt(failure=f"{self._url}: {error}")
        headers = self._headers | request.headers | {"Content-Type": "application/json"}
        if request.idempotency_key is not None:
            headers["Idempotency-Key"] = request.idempotency_key
        try:
            connection.sock.settimeout(request.timeout_s)
            # The kernel would otherwise retransmit an abandoned request, which could undo a later one.
            set_reset_on_close(connection, True)
            # A server that refuses a large body may respond and close before it has read it.
            with contextlib.suppress(ConnectionError):
                connection.request(
                    request.method, self._address.path.rstrip("/") + request.path, request.body, headers
                )
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            abort_connection(connection)
            self.close()  # The idle connections are probably broken too.
            return Attempt(failure=f"{self._url}: {error!r}", is_outcome_unknown=True)
        except BaseException:  # KeyboardInterrupt, for example.
            abort_connection(connection)
            raise
        if not response.will_close:
            set_reset_on_close(connection, False)
            self._get_idle_connections().append(connection)
        return self._parse_response(response, body)

    def close(self) -> None:
        while (connection := self._pop_idle_connection()) is not None:
            connection.close()

    def _get_idle_connections(self) -> deque[http.client.HTTPConnection]:
        pid = os.getpid()
        if pid not in self._idle_connections_by_pid:
            self._idle_connections_by_pid = {pid: deque()}
        return self._idle_connections_by_pid[pid]

    def _pop_idle_connection(self) -> http.client.HTTPConnection | None:
        try:
            return self._get_idle_connections().pop()
        except IndexError:
            return None

    def _acquire_connection(self) -> http.client.HTTPConnection:
        while (connection := self._pop_idle_connection()) is not None and not is_reusable(connection):
            connection.close()
        if connection is None:
            host = self._address.netloc
            if self._address.scheme == "https":
                connection = TlsConnection(host, CONNECT_TIMEOUT_S, self._ssl_context)
            else:
                connection = http.client.HTTPConnection(host, timeout=CONNECT_TIMEOUT_S)
            connection.connect()
            open_sockets.add(connection.sock)
        return connection

    def _parse_response(self, response: http.client.HTTPResponse, body: bytes) -> Attempt:
        try:
            reply = decode_json(body)
            if response.status == 200:
                # A proxy that compresses a response marks its tag as weak.
                etag = response.getheader("ETag", "").removeprefix("W/")
                return Attempt(reply=reply | {"etag": etag} if etag else reply)
            code, message = reply["error"]["code"], reply["error"]["message"]
            resource = reply["error"].get("resource")
        except (ValueError, KeyError, TypeError):  # A proxy's page, for example.
            code, message = "invalid_response", f"{response.reason}, with the unexpected body {body[:80]!r}"
            resource = None
        if response.status != 200 and not is_retryable(response.status):
            return Attempt(rejection=RequestError(response.status, code, message, resource))
        retry_after = response.getheader("Retry-After", "")
        return Attempt(
            failure=f"{self._url}: {message} (status={response.status})",
            is_outcome_unknown=response.status != 429,
            retry_after_s=float(retry_after) if retry_after.isdecimal() else 0.0,
        )


class Transport:
    """Prefers the gateway with the least backlog, and moves to the next when it fails. Thread-safe."""

    def __init__(self, gateways: Sequence[Gateway], retry_timeout_s: float) -> None:
        self._gateways = gateways
        self.retry_timeout_s = retry_timeout_s
        # The gateway that has last answered. It wins a tie, so a single thread keeps its connection.
        self._current_index = random.randrange(len(gateways))
        # The writes with an unknown outcome, which a proxy or the network may still deliver.
        self._abandoned_writes: set[Request] = set()

    def close(self) -> None:
        for gateway in self._gateways:
            gateway.close()

    def generate_attempts(self, request: Request) -> Iterator[Attempt]:
        """Sends request once per iteration: to every gateway at least once, and on until the retry timeout.

        That timeout starts after the first round, which a silent gateway can make longer than the timeout itself.
        """
        deadline = math.inf
        backoff_s = MIN_BACKOFF_S
        indexes = self._rank_gateways()
        while True:
            delay_s = backoff_s
            for index in indexes:
                with self._abandon_on_interrupt(request):
                    attempt = self._send_attempt(self._gateways[index], request)
                if not attempt.failure:
                    self._current_index = index
                yield attempt
                delay_s = max(delay_s, attempt.retry_after_s)
            deadline = min(deadline, time.monotonic() + self.retry_timeout_s)
            if time.monotonic() + delay_s > deadline:
                return
            with self._abandon_on_interrupt(request):
                time.sleep(delay_s * random.uniform(1, 1.5))
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    def send_request(self, request: Request, *, may_be_repeated: bool = False) -> JsonObject:
        """Returns the first reply with status 200.

        may_be_repeated means that an earlier call, of any client, may have sent request with the same key.
        """
        is_outcome_unknown = False
        for attempt in self.generate_attempts(request):
            if attempt.reply is not None:
                self._abandoned_writes.discard(request)
                return attempt.reply
            is_outcome_unknown |= attempt.is_outcome_unknown
            if attempt.rejection is not None:
                break
        is_final = attempt.rejection is not None and attempt.rejection.status in FINAL_STATUSES
        # A rejection says nothing about an earlier attempt of the same write.
        if request.idempotency_key is not None and (is_outcome_unknown or (may_be_repeated and not is_final)):
            if is_outcome_unknown:
                self.abandon_write(request)
            raise UnknownOutcomeError(str(attempt.rejection or attempt.failure), request.idempotency_key)
        raise attempt.rejection or UnavailableError(attempt.failure)

    def abandon_write(self, request: Request) -> None:
        """Has request cancelled before any later write that it could undo."""
        self._abandoned_writes.add(request)

    def _rank_gateways(self) -> list[int]:
        """Returns the indexes of all gateways, in the order in which a request tries them."""
        count, first_index = len(self._gateways), self._current_index
        return sorted(
            ((first_index + offset) % count for offset in range(count)),
            key=lambda index: (
                self._gateways[index].get_recent_failure_time(),
                self._gateways[index].compute_cost(),
            ),
        )

    def _send_attempt(self, gateway: Gateway, request: Request) -> Attempt:
        if request.idempotency_key is None:
            return gateway.send_request(request)
        for abandoned in self._abandoned_writes.copy():
            if abandoned != request and may_overlap(request.ids, abandoned.ids):
                failure = self._cancel_write(gateway, abandoned, request.ids)
                if failure is not None:
                    message = f"cannot cancel an earlier write with an unknown outcome: {failure.failure}"
                    return replace(failure, failure=message, is_outcome_unknown=False)
        return gateway.send_request(request)

    @contextlib.contextmanager
    def _abandon_on_interrupt(self, request: Request) -> Iterator[None]:
        try:
            yield
        except (ValueError, TypeError):  # An invalid header, so nothing was sent.
            raise
        except BaseException:
            if request.idempotency_key is not None:
                self.abandon_write(request)
            raise

    def _cancel_write(
        self, gateway: Gateway, abandoned: Request, ids: Sequence[str] | None
    ) -> Attempt | None:
        """Returns the failed attempt if the abandoned write may still change one of ids."""
        attempt = gateway.send_request(
            replace(abandoned, headers=abandoned.headers | {"Cancel-Request": "true"})
        )
        if attempt.reply is None and (
            attempt.rejection is None or attempt.rejection.status not in FINAL_STATUSES
        ):
            return attempt
        errors = [error for error in (attempt.reply or {}).get("errors", []) if is_retryable(error["status"])]
        if not errors:
            self._abandoned_writes.discard(abandoned)
        elif may_overlap(ids, abandoned.ids and [abandoned.ids[error["line"] - 1] for error in errors]):
            return Attempt(failure=errors[0]["message"])
        return None

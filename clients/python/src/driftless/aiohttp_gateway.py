"""Reaches a gateway through aiohttp."""

import asyncio
import contextlib
import math
import selectors
import socket
import struct
import sys
import time
import weakref
from collections.abc import Coroutine
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

import aiohttp
from yarl import URL

from driftless.gateway import (
    CONNECT_TIMEOUT_S,
    Attempt,
    Gateway,
    Hedge,
    HedgeAnswered,
    Request,
    set_reset_on_close,
)

# Further requests to one gateway wait for a connection, so that many tasks do not exhaust the file descriptors.
MAX_CONNECTION_COUNT = 128
# tcpi_last_data_sent and tcpi_last_ack_recv of Linux's struct tcp_info, in milliseconds.
TCP_INFO_AGES = struct.Struct("44xI8xI")
# Other systems do not report the progress of an upload, so it gets the time that it needs at this rate.
MIN_UPLOAD_BYTES_PER_S = 16 * 1024


def measure_upload_silence_s(connection_socket: socket.socket) -> float:
    """Returns the time since data was both sent and acknowledged, or infinity if that is unknown."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            information = connection_socket.getsockopt(
                socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_AGES.size
            )
            return int(max(TCP_INFO_AGES.unpack(information))) / 1000
    return float("inf")


@dataclass
class Exchange:
    """The connection of one request. aiohttp would close it gracefully, and so still deliver the request."""

    timeout_s: float
    body_bytes: int
    transport: asyncio.Transport | None = None
    protocol: Any = None
    has_timed_out: bool = False
    is_connection_reused: bool = False
    _timer: asyncio.TimerHandle | None = None

    def attach_transport(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        self._socket = transport.get_extra_info("socket")
        set_reset_on_close(self._socket, True)
        upload_s = 0 if sys.platform == "linux" else self.body_bytes / MIN_UPLOAD_BYTES_PER_S
        self._start_timer(self.timeout_s + upload_s)

    async def read_body(self, response: aiohttp.ClientResponse) -> bytes:
        chunks = []
        self._start_timer(self.timeout_s)
        async for chunk in response.content.iter_any():
            chunks.append(chunk)
            self._start_timer(self.timeout_s)
        return b"".join(chunks)

    def handle_release(self) -> None:
        """An idle connection closes gracefully."""
        with contextlib.suppress(OSError):
            set_reset_on_close(self._socket, False)

    def cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def abort_connection(self) -> None:
        """The shutdown also ends a graceful close, and reaches the gateway if a fork has copied the socket."""
        if self.transport is not None and not self.is_connection_reused:
            with contextlib.suppress(OSError):
                set_reset_on_close(self._socket, True)
                self._socket.shutdown(socket.SHUT_RDWR)
            if not self.transport.is_closing():  # A closed TLS transport fails to abort.
                self.transport.abort()

    def _start_timer(self, delay_s: float) -> None:
        """The read timeout of aiohttp ignores the progress of an upload, and does not cover a stalled one."""
        self.cancel_timer()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timeout)

    def _handle_timeout(self) -> None:
        if (remaining_s := self.timeout_s - measure_upload_silence_s(self._socket)) > 0:
            self._start_timer(remaining_s)
            return
        self.has_timed_out = True
        self.abort_connection()


current_exchange: ContextVar[Exchange] = ContextVar("current_exchange")


def is_idle_connection_closed(transport: asyncio.Transport | None) -> bool:
    """The event loop may not have read the peer's close yet. A write would then have an unknown outcome."""
    if transport is None or transport.is_closing():
        return True
    with selectors.DefaultSelector() as selector:
        selector.register(transport.get_extra_info("socket"), selectors.EVENT_READ)
        return bool(selector.select(0))


class ExchangeConnector(aiohttp.TCPConnector):
    """Attaches each connection to current_exchange."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        # A new connection can be readable too, because of TLS session tickets.
        self._used_protocols: weakref.WeakSet[Any] = weakref.WeakSet()
        # By the ID of the protocol, which an exchange keeps alive.
        self._last_exchanges: weakref.WeakValueDictionary[int, Exchange] = weakref.WeakValueDictionary()
        self._retired_protocols: weakref.WeakSet[Any] = weakref.WeakSet()

    def retire_connection(self, exchange: Exchange) -> None:
        """Prevents further reuse. Closing it now could interrupt a request that has already taken it."""
        self._retired_protocols.add(exchange.protocol)

    async def connect(self, *arguments: Any, **options: Any) -> aiohttp.connector.Connection:
        exchange = current_exchange.get()
        # Since version 3.10, aiohttp retries a PUT or DELETE, which would hide the first unknown outcome.
        if exchange.transport is not None:
            raise aiohttp.ClientConnectionError("the connection was lost before the response")
        connection = await super().connect(*arguments, **options)
        while connection.protocol in self._retired_protocols or (
            connection.protocol in self._used_protocols and is_idle_connection_closed(connection.transport)
        ):
            connection.close()
            connection = await super().connect(*arguments, **options)
        self._used_protocols.add(connection.protocol)
        exchange.protocol = connection.protocol
        if (previous_exchange := self._last_exchanges.get(id(connection.protocol))) is not None:
            previous_exchange.is_connection_reused = True
        self._last_exchanges[id(connection.protocol)] = exchange
        try:
            if connection.transport is None or connection.transport.is_closing():
                raise aiohttp.ClientConnectionError("the connection was closed before the request")
            exchange.attach_transport(connection.transport)
            connection.add_callback(exchange.handle_release)
        except BaseException:
            connection.close()
            raise
        return connection


async def race_hedge(exchange: Coroutine[Any, Any, Attempt], hedge: Hedge) -> Attempt:
    """Returns the result of exchange, or raises HedgeAnswered. It cancels the request that loses."""
    first_task = asyncio.create_task(exchange)
    tasks: list[asyncio.Task[Any]] = [first_task]
    try:
        while len(tasks) == 1 and not first_task.done():
            await asyncio.wait(tasks, timeout=hedge.compute_wait_s())
            if not first_task.done() and hedge.try_start():
                tasks.append(hedge_task := asyncio.create_task(hedge.send_request()))
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                if not first_task.done() and (answer := hedge_task.result()) is not None:
                    raise HedgeAnswered(answer)
        return await first_task
    finally:
        if cancelled_tasks := [task for task in tasks if task.cancel()]:
            await asyncio.wait(cancelled_tasks)


class AiohttpGateway(Gateway):
    _session: aiohttp.ClientSession | None = None
    _is_close_pending = False
    # The monotonic time of the last timeout, unless a response has followed it.
    _timeout_time_s = -math.inf

    async def close(self) -> None:
        """Closing the session would interrupt its open requests, so the last of them does that."""
        self._is_close_pending = self.count_open_requests() > 0
        if not self._is_close_pending and self._session is not None:
            session, self._session = self._session, None
            await session.close()

    async def send_request(self, request: Request, hedge: Hedge | None = None) -> Attempt:
        try:
            return await super().send_request(request, hedge)
        finally:
            if self._is_close_pending:
                await self.close()

    def _open_session(self) -> aiohttp.ClientSession:
        """A session needs a running event loop, which the constructor may lack."""
        if self._session is None:
            options: dict[str, Any] = {} if self._ssl_context is None else {"ssl": self._ssl_context}
            self._connector = ExchangeConnector(limit=0, **options)
            self._connection_semaphore = asyncio.Semaphore(MAX_CONNECTION_COUNT)
            self._session = aiohttp.ClientSession(
                connector=self._connector, cookie_jar=aiohttp.DummyCookieJar()
            )
        return self._session

    async def _exchange_messages(
        self, request: Request, headers: dict[str, str], hedge: Hedge | None
    ) -> Attempt:
        """A request that waits for a connection fails with those ahead of it, and so moves to another gateway."""
        session, queue_time_s = self._open_session(), time.monotonic()
        async with self._connection_semaphore:
            if self._timeout_time_s > queue_time_s:
                return Attempt(
                    failure=f"{self._url}: not sent, because the requests ahead of it have timed out"
                )
            # Only now, because the timers of thousands of waiting searches would saturate the event loop.
            exchange = self._send_on_connection(session, request, headers)
            return await (exchange if hedge is None else race_hedge(exchange, hedge))

    async def _send_on_connection(
        self, session: aiohttp.ClientSession, request: Request, headers: dict[str, str]
    ) -> Attempt:
        exchange = Exchange(request.timeout_s, len(request.body or b""))
        token = current_exchange.set(exchange)
        try:
            response = await session.request(
                request.method,
                URL(self._url.rstrip("/") + request.path, encoded=True),
                data=request.body,
                headers=headers,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S),
            )
            body = await exchange.read_body(response)
        except (aiohttp.ClientError, asyncio.TimeoutError, OSError) as error:  # noqa: UP041 (Python 3.10)
            exchange.abort_connection()
            if exchange.has_timed_out or isinstance(error, asyncio.TimeoutError):
                self._timeout_time_s = time.monotonic()
            cause = f"no response within {request.timeout_s} s" if exchange.has_timed_out else error
            return Attempt(failure=f"{self._url}: {cause}", is_outcome_unknown=exchange.transport is not None)
        except BaseException:  # CancelledError, for example.
            exchange.abort_connection()
            raise
        finally:
            exchange.cancel_timer()
            current_exchange.reset(token)
        self._timeout_time_s = -math.inf
        if response.status == 503:  # A load balancer may connect the retry to another gateway.
            self._connector.retire_connection(exchange)
        if response.status == 413:  # The server may have responded before it has read the body.
            exchange.abort_connection()
        return self._parse_response(response.status, response.reason or "", response.headers.get, body)

"""Reaches a gateway through http.client. The coroutines block, and never suspend."""

import contextlib
import http.client
import os
import socket
import ssl
import weakref
from collections import deque
from collections.abc import Iterator

from driftless.blocking_hedge import BlockingHedge
from driftless.gateway import CONNECT_TIMEOUT_S, Attempt, Gateway, Hedge, Request, set_reset_on_close
from driftless.tls import TlsConnection

# Each part of a body has the whole timeout of its request, so that a slow upload is no silence.
UPLOAD_CHUNK_BYTES = 1 << 16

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


def limit_unsent_bytes(connection_socket: socket.socket) -> None:
    """The kernel would otherwise accept megabytes at once, and send them during the wait for the response."""
    if hasattr(socket, "TCP_NOTSENT_LOWAT"):  # Windows lacks it.
        connection_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 2 * UPLOAD_CHUNK_BYTES)


def split_body(body: bytes) -> Iterator[bytes]:
    for offset in range(0, len(body), UPLOAD_CHUNK_BYTES):
        yield body[offset : offset + UPLOAD_CHUNK_BYTES]


def is_reusable(connection: http.client.HTTPConnection) -> bool:
    """False if the peer has closed the idle connection. A write that is sent on it would have an unknown outcome."""
    try:
        connection.sock.setblocking(False)
        connection.sock.recv(1, socket.MSG_PEEK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


class BlockingGateway(Gateway):
    """Safe across threads and across fork."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None, headers: dict[str, str]) -> None:
        super().__init__(url, ssl_context, headers)
        # A forked process must not use its parent's sockets. There is no lock, which fork could copy while held.
        self._idle_connections_by_pid: dict[int, deque[http.client.HTTPConnection]] = {}

    async def _exchange_messages(
        self, request: Request, headers: dict[str, str], hedge: Hedge | None
    ) -> Attempt:
        try:
            connection = self._acquire_connection()
        except OSError as error:
            return Attempt(failure=f"{self._url}: {error}")
        # http.client encodes a value as Latin-1, and the gateway expects UTF-8.
        encoded_headers = {name: value.encode().decode("latin-1") for name, value in headers.items()}
        content: bytes | Iterator[bytes] | None = request.body
        if request.body and len(request.body) > UPLOAD_CHUNK_BYTES:
            content, encoded_headers["Content-Length"] = split_body(request.body), str(len(request.body))
        try:
            connection.sock.settimeout(request.timeout_s)
            # The kernel would otherwise retransmit an abandoned request, which could undo a later one.
            set_reset_on_close(connection.sock, True)
            # A server that refuses a large body may respond and close before it has read it.
            with contextlib.suppress(ConnectionError):
                connection.request(
                    request.method,
                    self._address.path.rstrip("/") + request.path,
                    content,
                    encoded_headers,
                )
            if hedge is not None:
                BlockingHedge(hedge).wait_for_response(connection.sock)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            abort_connection(connection)
            await self.close()  # The idle connections are probably broken too.
            return Attempt(failure=f"{self._url}: {error!r}", is_outcome_unknown=True)
        except BaseException:  # KeyboardInterrupt, for example.
            abort_connection(connection)
            raise
        if response.status == 503:  # A load balancer may connect the retry to another gateway.
            abort_connection(connection)
        elif not response.will_close:
            set_reset_on_close(connection.sock, False)
            self._get_idle_connections().append(connection)
        return self._parse_response(response.status, response.reason, response.getheader, body)

    async def close(self) -> None:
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
            limit_unsent_bytes(connection.sock)
        return connection

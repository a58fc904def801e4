"""HTTPS connections that stay usable in a forked child.

OpenSSL has process-wide locks. If one thread holds one while another forks, the child waits for it forever. Every
call into OpenSSL therefore excludes fork, and works on memory buffers, so that fork never waits for the network.
"""

import http.client
import os
import socket
import ssl
import threading
from collections.abc import Callable
from typing import Any, TypeVar

CHUNK_BYTES = 1 << 16

Value = TypeVar("Value")

openssl_lock = threading.RLock()

if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(
        before=openssl_lock.acquire, after_in_parent=openssl_lock.release, after_in_child=openssl_lock.release
    )


class TlsSocket(socket.socket):
    """Encrypts in sendall and decrypts in recv_into, the two methods through which http.client transfers data."""

    def __init__(self, plain_socket: socket.socket, context: ssl.SSLContext | None, host: str) -> None:
        timeout_s = plain_socket.gettimeout()
        super().__init__(fileno=plain_socket.detach())
        self.settimeout(timeout_s)
        self._read_ahead = b""
        with openssl_lock:
            self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            context = context or ssl.create_default_context()
            self._session = context.wrap_bio(self._incoming, self._outgoing, server_hostname=host)

    def do_handshake(self) -> None:
        self._call_openssl(self._session.do_handshake)

    def sendall(self, data: Any, flags: int = 0) -> None:
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[self._call_openssl(self._session.write, remaining[:CHUNK_BYTES]) :]

    def recv_into(self, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:
        data, self._read_ahead = self._read_ahead, b""
        try:
            data = data or self._call_openssl(self._session.read, min(nbytes or len(buffer), CHUNK_BYTES))
        except ssl.SSLEOFError:
            return 0
        buffer[: len(data)] = data
        return len(data)

    def receive_records(self) -> bool:
        """Reads the socket once. Returns False if recv_into would still block, as after a session ticket."""
        self._receive_data()
        try:
            with openssl_lock:
                self._read_ahead = self._session.read(1)
        except ssl.SSLWantReadError:
            return False
        return True

    def _receive_data(self) -> None:
        if data := super().recv(CHUNK_BYTES):
            self._incoming.write(data)
        else:
            self._incoming.write_eof()

    def _call_openssl(self, function: Callable[..., Value], *arguments: Any) -> Value:
        while True:
            try:
                with openssl_lock:
                    result = function(*arguments)
            except ssl.SSLWantReadError:
                self._send_pending_data()
                self._receive_data()
            else:
                self._send_pending_data()
                return result

    def _send_pending_data(self) -> None:
        if data := self._outgoing.read():
            super().sendall(data)


class TlsConnection(http.client.HTTPConnection):
    default_port = http.client.HTTPS_PORT

    def __init__(self, host: str, timeout_s: float, context: ssl.SSLContext | None) -> None:
        super().__init__(host, timeout=timeout_s)
        self._context = context

    def connect(self) -> None:
        super().connect()
        try:
            self.sock = TlsSocket(self.sock, self._context, self.host)
            self.sock.do_handshake()
        except BaseException:
            self.close()
            raise

"""Runs the hedge of a blocking search in a thread, while the caller's thread waits for the first request."""

import contextlib
import selectors
import socket
import threading
import time

from driftless.gateway import Attempt, Hedge, HedgeAnswered
from driftless.run_blocking import run_blocking
from driftless.tls import TlsSocket

# How often the caller's thread looks for the result of a running hedge.
POLL_INTERVAL_S = 0.001


class BlockingHedge:
    """A hedge that loses is not cancelled, so that the next one finds its connection."""

    def __init__(self, hedge: Hedge) -> None:
        self._hedge = hedge
        self._is_started = False
        self._answer: Attempt | None = None

    def wait_for_response(self, connection_socket: socket.socket) -> None:
        """Returns when the response begins. Raises HedgeAnswered, or TimeoutError as a read would."""
        deadline_s = time.monotonic() + (connection_socket.gettimeout() or 0)
        with selectors.DefaultSelector() as selector:
            selector.register(connection_socket, selectors.EVENT_READ)
            while True:
                if selector.select(min(self._compute_wait_s(), deadline_s - time.monotonic())) and (
                    not isinstance(connection_socket, TlsSocket) or connection_socket.receive_records()
                ):
                    return
                if self._answer is not None:
                    raise HedgeAnswered(self._answer)
                if time.monotonic() >= deadline_s:
                    raise TimeoutError("timed out")
                if not self._is_started and self._hedge.try_start():
                    self._is_started = True
                    with contextlib.suppress(RuntimeError):  # No further thread can start.
                        threading.Thread(target=self._send_hedge, name="driftless-hedge", daemon=True).start()

    def _compute_wait_s(self) -> float:
        return POLL_INTERVAL_S if self._is_started else self._hedge.compute_wait_s()

    def _send_hedge(self) -> None:
        self._answer = run_blocking(self._hedge.send_request())

"""A TCP proxy that can hold back the traffic of one link, or lose its responses."""

import contextlib
import functools
import select
import socket
import socketserver
import subprocess
import threading
import time

from .recovery import set_argument


class ForwardingHandler(socketserver.BaseRequestHandler):
    @functools.cached_property
    def client_socket_description(self):
        ports = f"sport = :{self.client_address[1]} and dport = :{self.server.server_address[1]}"
        return subprocess.check_output(["ss", "-Htnp", ports], text=True)

    def is_disconnected(self):
        if pid := self.server.disconnected_pid:
            return f"pid={pid}," in self.client_socket_description
        if self.server.is_disconnected and (pids := self.server.exempt_pids):
            return not any(f"pid={pid}," in self.client_socket_description for pid in pids)
        return self.server.is_disconnected

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            peers = {self.request: upstream, upstream: self.request}
            loss_epoch, silence_epoch = self.server.loss_epoch, self.server.silence_epoch
            while True:
                source = select.select(list(peers), [], [])[0][0]
                self.server.is_forwarding.wait()
                if self.is_disconnected() or not (data := source.recv(65536)):
                    return
                if source is self.request:
                    self.server.on_request(data)
                else:
                    self.server.on_response(data)
                if source is upstream and loss_epoch != self.server.loss_epoch:
                    return
                if silence_epoch == self.server.silence_epoch:
                    peers[source].sendall(data)
                if source is upstream and (bytes_per_s := self.server.response_bytes_per_s):
                    time.sleep(len(data) / bytes_per_s)


class TcpProxy(socketserver.ThreadingTCPServer):
    """Forwards the connections to self.address to target_address, inside a `with` block."""

    daemon_threads = True

    def __init__(self, target_address):
        super().__init__(("127.0.0.1", 0), ForwardingHandler)
        self.target = tuple(target_address.split(":"))
        self.address = "{}:{}".format(*self.server_address)
        self.is_forwarding = threading.Event()
        self.loss_epoch = self.silence_epoch = 0
        self.is_disconnected = False  # While set, every connection closes instead of forwarding.
        self.disconnected_pid = None  # The same, for the connections of one process.
        self.exempt_pids = []  # The processes to which is_disconnected does not apply.
        self.response_bytes_per_s = None  # Limits the responses on each connection.
        self.on_request = lambda data: None  # Runs before a client's bytes are forwarded. It may block.
        self.on_response = lambda data: None  # The same for the target's bytes.
        self.resume()

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.resume()
        self.shutdown()
        self.server_close()

    def lose_next_responses(self):
        """Each connection that is open now closes instead of forwarding the target's next bytes."""
        self.loss_epoch += 1

    def silence_connections(self):
        """Each connection that is open now stays open, and discards the bytes of both directions."""
        self.silence_epoch += 1

    def pause(self):
        self.is_forwarding.clear()

    def resume(self):
        self.is_forwarding.set()


@contextlib.contextmanager
def start_proxy(cluster, target_name, name, flag):
    """Yield a proxy of the process target_name, after a restart of name with the proxy's address as flag."""
    with TcpProxy(cluster.get_process(target_name)["address"]) as proxy:
        cluster.kill_processes(name)
        set_argument(cluster, name, flag, proxy.address)
        cluster.start_processes(name)
        cluster.wait_until_verified()
        cluster.wait_for_full_answers()
        yield proxy


@contextlib.contextmanager
def delay_requests(proxy, predicate):
    """Block each connection whose bytes satisfy predicate, until the exit. Yield an event that the first one sets."""
    is_delayed, is_released = threading.Event(), threading.Event()

    def delay_request(data):
        if predicate(data):
            is_delayed.set()
            is_released.wait()

    proxy.on_request = delay_request
    try:
        yield is_delayed
    finally:
        is_released.set()

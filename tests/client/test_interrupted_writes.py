"""The gateway learns at once that the Python client has given up a request."""

import contextlib
import signal
import socket
import subprocess
import sys

import pytest
from support.binary import REPOSITORY

# Each process waits for the end of its standard input.
PROGRAM = """
import os, signal, sys
import driftless

signal.signal(signal.SIGINT, signal.default_int_handler)
client = driftless.Client(sys.argv[1])
client.get_cluster_state()
if sys.argv[2] == "True" and os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
try:
    client.delete_passage("a")
except KeyboardInterrupt:
    sys.stdin.read()
"""


@pytest.mark.parametrize(
    ("has_child", "signal_number"), [(False, signal.SIGINT), (True, signal.SIGINT), (True, signal.SIGKILL)]
)
def test_interrupted_write_closes_its_connection(has_child, signal_number):
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(120)
        command = [
            sys.executable,
            "-Bc",
            PROGRAM,
            f"http://127.0.0.1:{server.getsockname()[1]}",
            str(has_child),
        ]
        with (
            subprocess.Popen(
                command, cwd=REPOSITORY / "clients/python/src", stdin=subprocess.PIPE
            ) as process,
            server.accept()[0] as connection,
        ):
            connection.settimeout(30)
            assert connection.recv(65536).startswith(b"GET")
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
            assert connection.recv(65536).startswith(b"DELETE")
            process.send_signal(signal_number)
            with contextlib.suppress(ConnectionResetError):
                assert connection.recv(65536) == b""

"""Runs a test's own HTTP handler on a loopback port."""

import contextlib
import threading
from http.server import ThreadingHTTPServer


@contextlib.contextmanager
def serve_http(handler_class, ssl_context=None):
    """Yield the server's URL."""
    with ThreadingHTTPServer(("127.0.0.1", 0), handler_class) as server:
        if ssl_context:
            server.socket = ssl_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"{'https' if ssl_context else 'http'}://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()

"""An HTTP proxy that stands in for a load balancer, and lets a test act between a command's requests."""

import http.client
import http.server
import threading
from contextlib import closing, contextmanager, suppress


@contextmanager
def run_http_proxy(select_url, should_lose_reply=lambda _: False, rewrite_body=lambda body: body):
    """Yield the proxy's URL. select_url(path) returns a gateway's URL, or None for a 400. It may block.

    If should_lose_reply(path) is true, the proxy closes the connection once the gateway has answered.
    rewrite_body(body) returns the request body to forward, which must have the same length.
    """

    class RequestHandler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self):
            with suppress(ConnectionError):  # A test may kill the client.
                super().handle()

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            url = select_url(self.path)
            if url is None:
                self.send_error(400)
                return
            with closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
                connection.request(self.command, self.path, rewrite_body(body), dict(self.headers))
                response = connection.getresponse()
                content = response.read()
            if should_lose_reply(self.path):
                self.close_connection = True
                return
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

    for method in ("GET", "POST", "PUT", "DELETE"):
        setattr(RequestHandler, f"do_{method}", RequestHandler.forward_request)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()

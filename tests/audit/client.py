"""An HTTP client that reports each outcome as a status, and never repeats a request by itself."""

import http.client
import json
import time
import urllib.parse
from dataclasses import dataclass

NOT_SENT = -1
CONNECTION_LOST = 0


@dataclass
class Response:
    status: int
    start: float
    end: float
    url: str
    headers: object = None
    body: bytes = b""

    def parse_json(self):
        return json.loads(self.body)


class Client:
    """Sends each request to a random gateway. One instance serves one thread."""

    def __init__(self, urls, generator, secrets):
        self._urls = urls
        self._generator = generator
        self._secrets = secrets
        self._connections = {}
        self._failure_times = {}

    def send_request(self, method, path, body=None, key="admin", headers=(), timeout_s=None):
        """Send body, as JSON unless it is bytes, with the secret of the API key named key, if there is one."""
        start = time.monotonic()
        healthy_urls = [url for url in self._urls if self._failure_times.get(url, 0) < start - 2]
        url = self._generator.choice(healthy_urls or self._urls)
        headers = dict(headers)
        if key in self._secrets:
            headers["Authorization"] = f"Bearer {self._secrets[key]}"
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body, ensure_ascii=False).encode()
        connection = self._connections.pop(url, None)
        failure_status = NOT_SENT
        try:
            if connection is None:
                connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=1)
                connection.connect()
            failure_status = CONNECTION_LOST
            # Short timeouts keep the load up during a fault, and make a retry race with its first attempt.
            connection.sock.settimeout(timeout_s or self._generator.choice([0.5, 0.5, 1, 4]))
            connection.request(method, path, body, headers)
            reply = connection.getresponse()
            content = reply.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            self._failure_times[url] = time.monotonic()
            time.sleep(0.02)
            return Response(failure_status, start, time.monotonic(), url)
        if not reply.will_close:
            self._connections[url] = connection
        return Response(reply.status, start, time.monotonic(), url, reply.headers, content)

"""An S3 bucket in memory, for the replies that a real server does not give on demand. It checks no signature."""

import base64
import contextlib
import hashlib
import http.server
import re
from urllib.parse import parse_qsl, urlsplit

from .http_server import serve_http
from .repositories import S3Server


def get_key(url):
    return "/".join(url.path.split("/")[2:])


class MemoryBucket:
    def __init__(self):
        self.objects = {}
        self.entity_tags = {}  # By key. A server stores them with each PUT.
        self.max_listed_count = (
            None  # Truncates each listing without a continuation token, like ListObjects v1.
        )
        self.next_put_error = None  # The error code of a 400 for the next PUT.

    def put_object(self, key, content):
        self.objects[key] = content
        self.entity_tags[key] = f'"{hashlib.md5(content).hexdigest()}"'

    @contextlib.contextmanager
    def serve_repository(self):
        """Yield a Repository in this bucket."""
        bucket = self

        class RequestHandler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, content = bucket._handle_request(
                    self.command, urlsplit(self.path), self.headers, body
                )
                if status >= 400:
                    content = f"<Error><Code>{content}</Code><Message>{content}</Message></Error>".encode()
                self.send_response_only(status)
                self.send_header("Content-Length", len(content))
                if entity_tag := bucket.entity_tags.get(get_key(urlsplit(self.path))):
                    self.send_header("ETag", entity_tag)
                self.end_headers()
                self.wfile.write(content)

            do_PUT = do_DELETE = do_GET

        with serve_http(RequestHandler) as url:
            yield S3Server(url).create_repository()

    def _handle_request(self, method, url, headers, body):
        """Return the status, and the content or an error code."""
        key = get_key(url)
        if method == "PUT":
            error_code, self.next_put_error = self.next_put_error, None
            if error_code:
                return 400, error_code
            # As in a bucket with Object Lock.
            if headers["Content-MD5"] != base64.b64encode(hashlib.md5(body).digest()).decode():
                return 400, "InvalidRequest"
            if key in self.objects and headers["If-None-Match"] == "*":
                return 412, "PreconditionFailed"
            self.put_object(key, body)
            return 200, b""
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, b""
        if not key:
            return 200, self._format_listing(dict(parse_qsl(url.query)))
        if key not in self.objects:
            return 404, "NoSuchKey"
        if not headers["Range"]:
            return 200, self.objects[key]
        first, last = re.fullmatch(r"bytes=(\d+)-(\d*)", headers["Range"]).groups()
        content = self.objects[key][int(first) : int(last) + 1 if last else None]
        return (206, content) if content else (416, "InvalidRange")

    def _format_listing(self, query):
        prefix, marker = query.get("prefix", ""), query.get("marker", "")
        keys = [key for key in sorted(self.objects) if key.startswith(prefix) and key > marker]
        listed_keys = keys[: self.max_listed_count]
        contents = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in listed_keys)
        is_truncated = "true" if listed_keys != keys else "false"
        return f"<ListBucketResult><IsTruncated>{is_truncated}</IsTruncated>{contents}</ListBucketResult>".encode()

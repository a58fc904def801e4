"""A node gives up the upload of an interrupted backup, whose view an erasure waits for."""

import http.server
import threading
from urllib.parse import parse_qsl, urlsplit

import pytest
from support.repositories import S3Server


class SilentBucketHandler(http.server.BaseHTTPRequestHandler):
    """An S3 bucket that never answers the upload of a pack."""

    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        self.server.objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
        if "/data/" in self.path:
            self.server.upload_count += 1
            self.server.has_upload.set()
            self.rfile.read(1)  # Returns when the node closes the connection.
            self.close_connection = True
        else:
            self.send_content(200, b"")

    def do_GET(self):
        if query := dict(parse_qsl(urlsplit(self.path).query)):
            keys = [path.removeprefix("/backups/") for path in list(self.server.objects)]
            entries = [
                f"<Contents><Key>{key}</Key></Contents>" for key in keys if key.startswith(query["prefix"])
            ]
            self.send_content(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())
        elif self.path in self.server.objects:
            self.send_content(200, self.server.objects[self.path])
        else:
            self.send_content(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def send_content(self, status, content):
        self.send_response_only(status)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)


@pytest.mark.long
def test_erasure_does_not_wait_for_the_retries_of_an_interrupted_backup(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    cluster.client.put_passage("lease", "Rent.")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), SilentBucketHandler) as server:
        server.objects, server.upload_count, server.has_upload = {}, 0, threading.Event()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        repository = S3Server(f"http://127.0.0.1:{server.server_port}").create_repository()
        with repository.start_command(cluster, "backup") as command:
            has_upload = server.has_upload.wait(60)
            command.kill()
        assert has_upload
        cluster.client.delete_passage("lease")
        cluster.run_command("erase", "--wait")
        server.shutdown()
    assert server.upload_count <= 2  # An upload has seven attempts.

"""`load` does not send a request in halves after an attempt whose outcome is unknown."""

import http.server
import threading

from support.binary import run_driftless
from support.client import encode_json_lines
from support.http_proxy import run_http_proxy


class RefusingHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_error(413)


def test_a_413_after_a_lost_response_revives_no_passage(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, nodes=1, replicas=1, gateways=1, controllers=1)
    file_path = tmp_path / "passages.jsonl"
    file_path.write_bytes(encode_json_lines({"id": f"p{index}", "text": "Rent."} for index in range(4)))
    bulk_count = 0

    def select_url(path):
        nonlocal bulk_count
        bulk_count += path == "/v1/bulk"
        if path != "/v1/bulk" or bulk_count != 2:
            return cluster.urls[0]
        cluster.client.delete_passage("p0")
        return f"http://127.0.0.1:{server.server_port}"

    with (
        http.server.HTTPServer(("127.0.0.1", 0), RefusingHandler) as server,
        run_http_proxy(select_url, lambda path: path == "/v1/bulk" and bulk_count == 1) as url,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        result = run_driftless("load", file_path, "--url", url, check=False)
        server.shutdown()
    assert (cluster.client.get_passage("p0"), cluster.client.count_passages()) == (None, 3)
    assert (result.returncode, "may have been applied" in result.stderr) == (1, True)

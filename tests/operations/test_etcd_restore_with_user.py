"""A running controller whose token a restored etcd does not know."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.recovery import set_argument
from support.waiting import wait_until


class RestoredEtcdHandler(BaseHTTPRequestHandler):
    """Issues tokens, and holds each request that has one, as etcd does until it reaches the token's index."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        if self.path == "/v3/auth/authenticate":
            self.server.login_count += 1
            self.send_json(200, {"token": "token.1000"})
        elif "Authorization" in self.headers:
            self.rfile.read()  # Until the client closes the connection.
        else:
            self.send_json(400, {"error": "etcdserver: user name is empty"})

    def send_json(self, status, value):
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


def test_controller_logs_in_again_after_a_timeout(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1, insecure=True)
    cluster.kill_processes("controller-0")
    (tmp_path / "password").write_text("password\n")
    with ThreadingHTTPServer(("127.0.0.1", 0), RestoredEtcdHandler) as server:
        server.login_count = 0
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            set_argument(cluster, "controller-0", "--etcd", f"http://127.0.0.1:{server.server_port}")
            set_argument(cluster, "controller-0", "--etcd-user", "driftless")
            set_argument(cluster, "controller-0", "--etcd-password-file", tmp_path / "password")
            cluster.start_processes("controller-0")
            wait_until(lambda: server.login_count >= 5, "the controller keeps logging in", timeout_s=60)
        finally:
            server.shutdown()

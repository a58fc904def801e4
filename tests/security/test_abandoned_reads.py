"""The audit log tells a search that its client has abandoned from one that has failed."""

import contextlib
import http.client
import json
import threading

from support.audit_log import read_audit_lines
from support.keys import connect, create_admin_key
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until
from support.walls import create_key


def test_audit_line_of_an_abandoned_search_reports_no_timeout(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, insecure=True)
    with TcpProxy(cluster.get_process("node-0")["address"]) as proxy:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        cluster.client.put_passage("lease", "The rent is due.", {"client": "zebra"})
        cluster.wait_for_full_answers()
        secret = create_key(connect(cluster, create_admin_key(cluster.client, "root")), "ann")
        is_delayed, is_released = threading.Event(), threading.Event()

        def delay_search(data):
            if b"zebra" in data:
                is_delayed.set()
                is_released.wait()

        proxy.on_request = delay_search
        body = json.dumps({"query": "rent", "filter": {"client": "zebra"}, "timeout_ms": 60000})
        try:
            with contextlib.closing(
                http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))
            ) as client:
                client.request("POST", "/v1/search", body, {"Authorization": f"Bearer {secret}"})
                assert is_delayed.wait(60)
            [line] = wait_until(lambda: read_audit_lines(cluster, "ann"), "the search has a line")
        finally:
            is_released.set()
    assert (line["status"], line["error"], line["query"]) == (499, "the client has disconnected", "rent")

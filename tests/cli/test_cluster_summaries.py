"""What `cluster up` and `status` print about a cluster that has changed."""

import json
from http.server import BaseHTTPRequestHandler

import pytest
from support.binary import run_driftless
from support.http_server import serve_http
from support.splits import split_shards

pytestmark = pytest.mark.xdist_group("cluster_summaries")


@pytest.fixture(scope="module")
def small_cluster(start_module_cluster):
    return start_module_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)


def test_cluster_up_prints_the_shard_count_after_a_split(small_cluster):
    split_shards(small_cluster, 2)
    assert "shards=2 " in run_driftless("cluster", "up", "--directory", small_cluster.directory).stdout


@pytest.mark.parametrize(("progress", "expected"), [(0.5, "copying (50%);"), (None, "copying;")])
def test_status_prints_a_migration_whose_progress_may_be_hidden(small_cluster, progress, expected):
    migration = {"stage": "copying", "progress": progress, "waiting_for": ""}
    body = json.dumps(small_cluster.client.get_cluster_state() | {"migration": migration}).encode()

    class StateHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with serve_http(StateHandler) as url:
        assert expected in run_driftless("status", "--url", url).stdout

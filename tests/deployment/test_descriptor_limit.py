"""A process without free file descriptors fails requests, and recovers."""

import contextlib
import resource
import socket
from urllib.parse import urlsplit

from support.client import Client
from support.recovery import set_argument
from support.secured import SecuredCluster
from support.waiting import wait_until


@contextlib.contextmanager
def limit_descriptors(cluster, name, descriptor_count):
    pid = cluster.get_process(name)["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (descriptor_count, limits[1]))
    yield
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


def test_gateway_survives_its_first_write_without_descriptors(start_cluster):
    cluster = start_cluster(shards=1, gateways=1)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    cluster.wait_for_full_answers()
    cluster.client.search("audit")
    with limit_descriptors(cluster, "gateway-0", 3):
        cluster.client.send_request("PUT", "/v1/passages/a", {"text": "audit rights"}).expect_error(503)
    wait_until(cluster.can_write_all_shards, "the gateway writes again")


def test_node_reopens_its_database_once_it_has_descriptors(start_cluster):
    cluster = start_cluster(shards=1, gateways=1)
    cluster.client.put_passage("a", "audit rights")
    cluster.run_command("erase", "--wait")  # Opens the connections that the next erasure uses.
    cluster.client.delete_passage("a")
    with limit_descriptors(cluster, "node-0", 3):
        cluster.run_command("erase")
        wait_until(
            lambda: cluster.read_log("node-0").count("out of service") >= 2 or cluster.list_defects(),
            "the node has tried to reopen its database",
        )
        assert not cluster.list_defects()
    cluster.wait_until_verified()


def test_unfinished_handshakes_yield_their_descriptors(start_cluster):
    secured = SecuredCluster(start_cluster(shards=1, gateways=1, tls=True))
    address = ("127.0.0.1", secured.cluster.base_port)
    with limit_descriptors(secured.cluster, "gateway-0", 256), contextlib.ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(socket.create_connection(address))
        secured.connect(secured.admin_secret).put_passage("a", "audit rights")
    assert "Too many open files" not in secured.cluster.read_log("gateway-0")


def test_both_http_listeners_together_leave_descriptors(start_cluster):
    cluster = start_cluster(shards=1, gateways=2)
    cluster.kill_processes("gateway-0", "gateway-1")
    api_url, metrics_url = map(urlsplit, cluster.urls)
    set_argument(cluster, "gateway-0", "--metrics-listen", metrics_url.netloc)
    cluster.start_processes("gateway-0")
    wait_until(cluster.can_write_all_shards, "the gateway writes")
    with limit_descriptors(cluster, "gateway-0", 256), contextlib.ExitStack() as stack:
        for url in (api_url, metrics_url):
            for _ in range(200):
                stack.enter_context(socket.create_connection((url.hostname, url.port)))
        for url in cluster.urls:
            assert Client(url, timeout_s=20).send_request("GET", "/metrics").status == 200
        Client(cluster.urls[0]).put_passage("a", "audit rights")
    assert "Too many open files" not in cluster.read_log("gateway-0")

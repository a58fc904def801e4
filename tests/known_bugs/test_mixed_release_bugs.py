"""Walls and filters in a cluster whose nodes still run release 0.3.0."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.keys import connect, create_admin_key
from support.oracle import compute_shard
from support.proxy import delay_requests, start_proxy
from support.releases import replace_processes, requires_released_binary, start_previous_cluster
from support.waiting import wait_until
from support.walls import create_key, put_wall

pytestmark = requires_released_binary


@pytest.fixture
def start_mixed_cluster(start_small_cluster, monkeypatch):
    """Like start_small_cluster, with this build on all processes but the nodes."""

    def start(**options):
        cluster = start_previous_cluster(start_small_cluster, monkeypatch, **options)
        replace_processes(cluster, names=cluster.list_names("controller", "gateway"))
        return cluster

    return start


def generate_shard_ids(prefix):
    """Return one ID for each of two shards."""
    return {compute_shard(f"{prefix}-{index}", 2): f"{prefix}-{index}" for index in range(20)}.values()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 308: 0.3.0 applies its latest walls")
def test_list_applies_one_form_of_a_wall_on_nodes_of_the_previous_release(start_mixed_cluster):
    cluster = start_mixed_cluster(shards=2, nodes=2, gateways=2, insecure=True)
    with (
        start_proxy(cluster, "node-0", "node-0", "--advertise") as prompt_proxy,
        start_proxy(cluster, "node-1", "node-1", "--advertise") as delayed_proxy,
        ThreadPoolExecutor() as executor,
    ):
        for matter in ("open", "closed"):
            for passage_id in generate_shard_ids(matter):
                cluster.client.put_passage(passage_id, "Merger terms.", {"matter": matter})
        admin = connect(cluster, create_admin_key(cluster.client, "root"))
        reader = connect(cluster, create_key(admin, "ann"), gateway_index=1)
        put_wall(admin, "screen", {"matter": "closed"}, deny=["key:ann"])

        has_replied = threading.Event()
        prompt_proxy.on_response = lambda data: re.search(rb"open-\d", data) and has_replied.set()
        with delay_requests(delayed_proxy, lambda data: b"key:ann" in data) as is_delayed:
            listing = executor.submit(lambda: list(reader.list_passages()))
            wait_until(lambda: is_delayed.is_set() and has_replied.is_set(), "only node-0 has replied")
            admin.send_request("DELETE", "/v1/walls/screen").expect_json()
        assert [passage["metadata"]["matter"] for passage in listing.result()].count("closed") in (0, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1210: each node applies its own rule")
def test_skip_unreadable_has_one_rule_on_nodes_of_both_releases(start_mixed_cluster):
    cluster = start_mixed_cluster(shards=2, nodes=2)
    for passage_id in generate_shard_ids("fee"):
        cluster.client.put_passage(passage_id, "Merger terms.", {"fee": "12.50"})
    replace_processes(cluster, names=["node-0"])
    assert cluster.client.count_passages({"fee": {"gte": 10, "skip_unreadable": True}}) in (0, 2)

"""The Python client, and what the command line and the metrics report."""

import asyncio
import re
import time

import pytest
from driftless import AsyncClient, Client, DriftlessError, SearchAnswer, UnavailableError
from support.binary import run_driftless
from support.http_proxy import run_http_proxy
from support.keys import connect, create_admin_key
from support.splits import split_shards
from support.walls import put_wall

pytestmark = pytest.mark.xdist_group("client_bugs")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 702: wall changes count as safe to repeat")
def test_applied_wall_change_is_not_reported_as_unapplied(start_small_cluster):
    cluster = start_small_cluster()
    cluster.client.declare_field("matter")
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    put_wall(admin, "falcon", {"matter": "falcon"}, deny=["group:sales"])
    with (
        run_http_proxy(lambda _: cluster.urls[0], should_lose_reply=lambda _: True) as url,
        Client(url, api_key=secret, retry_timeout_s=1) as client,
        pytest.raises(DriftlessError) as error,
    ):
        client.delete_wall("falcon")
    is_applied = admin.send_request("GET", "/v1/walls/falcon").status == 404
    assert not (is_applied and error.type is UnavailableError)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 703: queued requests do not fail over")
def test_async_client_leaves_a_paused_gateway(start_small_cluster):
    cluster = start_small_cluster(gateways=2)

    async def measure_searches_s():
        async with AsyncClient(cluster.urls) as client:
            start_time = time.monotonic()
            await asyncio.gather(*(client.search("rent") for _ in range(2000)))
            return time.monotonic() - start_time

    healthy_duration_s = asyncio.run(measure_searches_s())
    cluster.pause_processes("gateway-0")
    assert asyncio.run(measure_searches_s()) < healthy_duration_s + 9  # One failover takes 3 s.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 704: one search fails the whole request")
def test_run_searches_answers_the_searches_beside_an_invalid_one(shared_cluster):
    shared_cluster.client.put_passage("lease", "The rent is due.", {"fee": 7})
    searches = [{"query": "rent"}, {"query": "rent", "filter": {"fee": float("nan")}}, {"query": "notice"}]
    with Client(shared_cluster.urls[0]) as client:
        try:
            results = list(client.run_searches(searches))
        except DriftlessError as error:
            results = [error]
    assert [isinstance(result, SearchAnswer) for result in results] == [True, False, True], results


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 708: a node's 400 counts as a failed search"
)
def test_invalid_search_does_not_count_toward_the_critical_alert(shared_cluster):
    client = shared_cluster.client
    client.put_passage("dated", "The rent is due.", {"year": "2024"})
    client.send_request(
        "POST", "/v1/search", {"query": "rent", "filter": {"year": {"gte": 2020}}}
    ).expect_error(400)
    metrics = client.send_request("GET", "/metrics").body.decode()
    assert not re.findall(r'^driftless_searches_total\{.*outcome="failed".*\} [1-9]', metrics, re.MULTILINE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 709: the count is that of cluster.json")
def test_cluster_up_prints_the_shard_count_after_a_split(start_small_cluster):
    cluster = start_small_cluster()
    split_shards(cluster, 2)
    assert "shards=1" not in run_driftless("cluster", "up", "--directory", cluster.directory).stdout

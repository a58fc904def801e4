"""A long filter is parsed on threads that serve no ordinary search.

The tests compare the threads' processor time, less what their timers use in an idle period of equal length.
"""

import json
import time

import pytest
from support.processes import count_thread_ticks

# Compatibility normalization expands this character to 18. One more value would exceed the limit of
# 2,097,152 decomposed characters.
LONG_FILTER = {"client": {"none_of": ["acme"] + [f"{index}" + "\ufdfa" * 12 for index in range(9537)]}}


@pytest.mark.parametrize(
    ("path", "fields", "node_thread"),
    [
        ("/v1/search", {"query": "audit", "timeout_ms": 60_000}, "filter-parser"),
        ("/v1/count", {}, "selection"),
    ],
)
def test_long_filter_occupies_only_its_own_threads(start_cluster, path, fields, node_thread):
    cluster = start_cluster(shards=1, nodes=1, gateways=1, controllers=1)
    cluster.client.load_passages(
        [{"id": name, "text": "audit", "client": name} for name in ("acme", "globex")]
    )
    body = json.dumps({"filter": LONG_FILTER} | fields, ensure_ascii=False).encode()
    parsing_threads = {"gateway-0": "gateway-worker", "node-0": node_thread}
    initial_ticks = {name: count_thread_ticks(cluster, name) for name in parsing_threads}

    start_time = time.monotonic()
    for _ in range(4):
        reply = cluster.client.send_request("POST", path, body).expect_json()
        assert reply == {"count": 1} or [hit["id"] for hit in reply["hits"]] == ["globex"]

    final_ticks = {name: count_thread_ticks(cluster, name) for name in parsing_threads}
    time.sleep(time.monotonic() - start_time)
    for name, parsing_thread in parsing_threads.items():
        idle_ticks = count_thread_ticks(cluster, name) - final_ticks[name]
        ticks = final_ticks[name] - initial_ticks[name] - idle_ticks
        assert ticks.pop(parsing_thread) > 2 * max(ticks.values(), default=0), (name, ticks)

"""The reads for a search's highlights count toward its timeout_ms."""

import threading

from support.documents import write_documents
from support.proxy import start_proxy
from support.waiting import wait_until

# Far above the search's timeout_ms, and below the 5 s after which other reads fail.
READ_DELAY_S = 4
SEARCH = {"query": "rent", "k": 1, "contains": ["force majeure"], "highlight": True, "timeout_ms": 1200}


def test_search_is_refused_if_a_read_for_its_highlights_exceeds_the_timeout(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, insecure=True)
    with start_proxy(cluster, "node-0", "node-0", "--advertise") as proxy:
        write_documents(cluster, {"id": "lease", "passages": ["Rent is due without force", "majeure."]})
        is_delayed, is_released = threading.Event(), threading.Event()
        responses = []

        def delay_successor_read(data):
            if b"lease#1" in data:
                is_delayed.set()
                is_released.wait(READ_DELAY_S)

        def send_search():
            responses.append(cluster.client.send_request("POST", "/v1/search", SEARCH))
            return is_delayed.is_set()

        proxy.on_request = delay_successor_read
        # On a busy machine, the scan may already time out.
        wait_until(send_search, "a search reads the successor of its hit")
        is_released.set()
        assert "the reads for the highlights cannot end within timeout_ms=1200" in responses[-1].expect_error(
            429
        )
        assert cluster.client.search(**SEARCH | {"timeout_ms": 30000})["hits"][0]["highlights"]

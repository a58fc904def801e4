"""What the command line and the metrics report."""

import re

import pytest

pytestmark = pytest.mark.xdist_group("client_bugs")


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

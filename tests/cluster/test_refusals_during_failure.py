"""A request that the nodes refuse gets its 400 while one of them is down."""

import pytest
from support.waiting import wait_until


@pytest.mark.parametrize("fault", ["kill_processes", "pause_processes"])
def test_failed_node_does_not_hide_a_refusal(start_cluster, fault):
    cluster = start_cluster(shards=2, gateways=1, controllers=1)
    client = cluster.client
    client.put_passage("lease", "The rent is due.", {"fee": "$1,500", "signed": "n/a"})
    getattr(cluster, fault)("node-2")
    wait_until(cluster.can_write_all_shards, "the failover has ended")
    for path in ("/v1/count", "/v1/list"):
        assert "$1,500" in client.send_request("POST", path, {"filter": {"fee": {"gte": 100}}}).expect_error(
            400
        )
    assert "n/a" in client.send_request("PUT", "/v1/schema/signed", {"type": "date"}).expect_error(400)

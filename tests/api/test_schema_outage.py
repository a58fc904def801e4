"""A gateway that cannot read the declarations does not take them for missing."""

from support.waiting import wait_until


def test_restarted_gateway_does_not_refuse_a_valid_request_while_shard_0_is_down(start_cluster):
    cluster = start_cluster(shards=3, replicas=1, nodes=3, gateways=1, controllers=1)
    client = cluster.client
    client.declare_field("amount", "number")
    client.put_passage("lease", "Rent.", {"amount": 2000})
    node_name = client.get_cluster_state()["shards"][0]["replicas"][0]["node"]
    cluster.kill_processes(node_name, "gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(
        lambda: client.send_request("POST", "/v1/search", {"query": "rent"}).status == 200,
        "the gateway serves",
    )
    body, headers = {"filter": {"amount": {"gte": "$1,500"}}}, {"Idempotency-Key": "cleanup"}
    client.send_request("POST", "/v1/list", {"sort": "amount"}).expect_error(503)
    client.send_request("POST", "/v1/delete", body, headers).expect_error(503)
    cluster.start_processes(node_name)
    wait_until(
        lambda: client.send_request("POST", "/v1/delete", body, headers).status == 200, "the retry succeeds"
    )
    assert client.count_passages() == 0

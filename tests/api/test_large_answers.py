"""No single request takes more than the gateway's budget for responses."""

MEBIBYTE = 1 << 20


def test_search_list_defers_the_searches_beyond_its_size_limit(start_cluster):
    client = start_cluster(shards=1, nodes=1, replicas=1, gateways=1).client
    client.load_passages(
        [
            {"id": f"p{index}", "text": "The rent is due.", "metadata": {"note": "s" * 15000}}
            for index in range(100)
        ]
    )
    searches = [{"query": "rent", "k": 100, "timeout_ms": 60000}] * 200
    response = client.send_request("POST", "/v1/searches", {"searches": searches})
    assert 120 * MEBIBYTE < len(response.body) < 129 * MEBIBYTE
    outcomes = {result.get("status") or len(result["hits"]) for result in response.expect_json()["results"]}
    assert outcomes == {100, 429}

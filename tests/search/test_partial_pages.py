"""The pages after a partial page do not claim to complete its ranking."""

import pytest
from support.waiting import wait_until


@pytest.mark.parametrize("collapse", [False, True, "unit"])
def test_pages_after_a_partial_page_leave_out_the_same_shards(start_cluster, collapse):
    cluster = start_cluster(replicas=1)
    cluster.client.load_passages(
        [
            {"id": f"p{index}", "text": f"Rent of {index % 60} EUR.", "metadata": {"unit": index % 70}}
            for index in range(200)
        ]
    )
    cluster.kill_processes("node-0")
    body = {"query": "rent", "k": 1000, "collapse": collapse, "timeout_ms": 30_000}
    wait_until(
        lambda: cluster.client.send_request("POST", "/v1/search", body).parse_json().get("partial"),
        "a partial answer",
    )
    expected = cluster.client.search(**body)
    page = cluster.client.search(**body | {"k": 10})
    cluster.start_processes("node-0")
    cluster.wait_for_full_answers()

    strict_body = body | {"cursor": page["next_cursor"], "allow_partial": False}
    hits = page["hits"]
    while page["next_cursor"]:
        page = cluster.get_client(1).search(**body | {"k": 10, "cursor": page["next_cursor"]})
        assert page["partial"] and page["shards"] == expected["shards"]
        hits += page["hits"]
    assert hits == expected["hits"]
    assert "start again" in cluster.client.send_request("POST", "/v1/search", strict_body).expect_error(409)

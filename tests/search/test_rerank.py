"""A re-ranked answer is the exact top max(k, 50), ordered by rerank_score and cut to k."""

import json

from support.corpus import make_queries
from support.oracle import list_hits


def test_reranked_answer_reorders_the_exact_top_50(
    start_cluster, loaded_cluster, sample_passages, sample_oracle
):
    client = loaded_cluster.client
    single_shard_client = start_cluster(shards=1, replicas=1, nodes=1, gateways=1).client
    single_shard_client.load_passages(sample_passages)
    reordered_count = 0
    for query in make_queries(sample_passages, 20, seed=1):
        scores = {hit["id"]: hit["rerank_score"] for hit in client.search(query, k=300, rerank=True)["hits"]}
        for k in (1, 10, 50, 80):
            nearest = sample_oracle.search(query, max(k, 50))
            expected = sorted(nearest, key=lambda hit: -scores[hit[0]])[:k]
            reordered_count += expected != nearest[:k]
            for gateway in (client, single_shard_client):
                answer = gateway.search(query, k=k, rerank=True)
                assert list_hits(answer) == expected
                assert all(hit["rerank_score"] == scores[hit["id"]] for hit in answer["hits"])
                assert answer["next_cursor"] is None
    assert reordered_count > 10


def test_rerank_with_other_search_options(loaded_cluster):
    client = loaded_cluster.client
    client.load_passages(
        [{"id": f"copy-{index}", "text": "Escrow fees.", "metadata": {"group": "a"}} for index in range(3)]
    )
    (hit,) = client.search("escrow", rerank=True, collapse=True, filter={"group": "a"})["hits"]
    assert (hit["id"], hit["copy_count"]) == ("copy-0", 3)
    assert hit["rerank_score"] > hit["score"]

    plain = client.search("escrow", rerank=False)
    assert "rerank_score" not in plain["hits"][0]
    for fields in ({"rerank": True, "cursor": plain["next_cursor"]}, {"rerank": "yes"}):
        reply = client.send_request("POST", "/v1/search", {"query": "escrow"} | fields)
        assert "rerank" in json.dumps(reply.expect_json(400))

    printed = json.loads(loaded_cluster.run_command("search", "escrow", "--rerank", "--json").stdout)
    assert printed["hits"] == client.search("escrow", rerank=True)["hits"]
    assert "rerank score" in loaded_cluster.run_command("search", "escrow", "--rerank").stdout

"""The client shows a passage's page and clause, and keeps them when it writes the passage back."""

import driftless


def test_page_and_clause_survive_writing_back_a_listed_passage(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, etcd_members=1)
    cluster.client.load_passages(
        [{"id": "a", "text": "Rent is due.", "layout": {"page": 12, "clause": "8.1"}}]
    )
    with driftless.Client(cluster.urls[0]) as client:
        client.write_passages(list(client.list_passages()))
        passages = [*client.list_passages(), client.get_passage("a"), *client.search("rent").hits]
    assert [(passage.page, passage.clause, passage.metadata) for passage in passages] == [(12, "8.1", {})] * 3

"""Searches of a wide cluster on real nodes, while a node and another gateway are paused."""

import pytest
from support.corpus import make_queries


@pytest.mark.parametrize("arguments", [[], ["--max-spare-texts=0"]], ids=["default", "fetched"])
def test_answers_stay_full_and_exact_while_a_gateway_and_a_node_are_paused(
    start_cluster, sample_passages, sample_oracle, arguments
):
    cluster = start_cluster(shards=16, nodes=12, node_threads=1, gateways=3, gateway_argument=arguments)
    client = cluster.get_client(2)
    client.load_passages(sample_passages)

    def check_searches(seed):
        for index, query in enumerate(make_queries(sample_passages, 40, seed=seed)):
            sample_oracle.check_search(client, query, k=(1, 10, 60, 1000)[index % 4])

    check_searches(seed=1)
    cluster.pause_processes("gateway-0", "node-1")
    check_searches(seed=2)
    cluster.resume_processes("gateway-0", "node-1")

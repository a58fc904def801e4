"""Searches that pass through the aggregation tier, on real nodes."""

import re

from support.corpus import make_queries


def test_aggregated_answers_stay_exact_while_an_aggregator_and_a_node_are_paused(
    start_cluster, sample_passages, sample_oracle
):
    arguments = ["--aggregation-nodes=1", "--aggregators=2"]
    cluster = start_cluster(shards=16, nodes=12, node_threads=1, gateways=3, gateway_argument=arguments)
    client = cluster.get_client(2)
    client.load_passages(sample_passages)

    def check_searches(seed):
        for index, query in enumerate(make_queries(sample_passages, 40, seed=seed)):
            sample_oracle.check_search(client, query, k=(1, 10, 60, 1000)[index % 4])

    check_searches(seed=1)
    metrics = cluster.client.send_request("GET", "/metrics").body
    assert re.search(rb'stage_seconds_count{stage="aggregate"} [1-9]', metrics)
    cluster.pause_processes("gateway-0", "node-1")
    check_searches(seed=2)
    cluster.resume_processes("gateway-0", "node-1")

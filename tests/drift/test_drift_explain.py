"""`driftless drift explain` names the cause and extent of injected drifts."""

import json

from support.drift import DRIFTS, make_sensitive_passages, wait_for_repair
from support.oracle import list_hits
from support.waiting import wait_until

EXPECTED_CAUSES = {
    "weights": "weights",
    "tokenizer_non_ascii": "tokenizer",
    "unicode_form": "normalization",
    "scale_tiny": "scale",
    "projection": "rotation",
    "partial_upgrade": "model",
    "cells": "cells",
    "terms": "terms",
}


def explain_shard(cluster, shard):
    return json.loads(cluster.run_command("drift", "explain", "--shard", shard, "--json").stdout)


def wait_for_incidents(cluster, shard, count):
    """Return the shard's latest incidents, once there are count and all are repaired."""

    def list_repaired_incidents():
        incidents = explain_shard(cluster, shard)["incidents"]
        return (
            len(incidents) == count
            and all(incident["repaired_unix_ms"] for incident in incidents)
            and incidents
        )

    return wait_until(list_repaired_incidents, f"shard {shard} has {count} repaired incidents")


def test_names_the_cause_of_each_kind(start_cluster, sample_passages):
    cluster = start_cluster(shards=len(EXPECTED_CAUSES))
    cluster.client.load_passages(sample_passages + make_sensitive_passages(100))
    for shard, name in enumerate(EXPECTED_CAUSES):
        cluster.client.inject_fault(**DRIFTS[name], shard=shard, replica=0, stored_fraction=1)
    for shard, cause in enumerate(EXPECTED_CAUSES.values()):
        (incident,) = wait_for_incidents(cluster, shard, 1)
        assert incident["explanation"]["cause"] == cause
        assert incident["explanation"]["examples"] and incident["damaged_vector_count"] > 0
        assert incident["same_fingerprint"] == {"shards": [shard], "processes": []}


def test_groups_equal_drifts_and_keeps_them_across_a_restart(loaded_cluster):
    cluster = loaded_cluster
    assert "No drift of this shard" in cluster.run_command("drift", "explain", "--shard", 0).stdout
    refused = cluster.run_command("drift", "explain", "--shard", 4, check=False)
    assert refused.returncode == 1 and "has 4 shards" in refused.stderr

    for target in ({"shard": 1}, {"shard": 3}, {"gateway": "gateway-1"}):
        cluster.client.inject_fault(kind="scale", magnitude=0.02, **target)
    cluster.client.inject_fault(kind="scale", magnitude=0.03, shard=2)
    wait_for_repair(cluster, 9)
    expected_group = {"shards": [1, 3], "processes": ["gateway-1"]}
    wait_until(
        lambda: wait_for_incidents(cluster, 1, 3)[0]["same_fingerprint"] == expected_group,
        "the group is complete",
    )

    cluster.stop_all()
    cluster.start_all()
    output = cluster.run_command("drift", "explain", "--shard", 1).stdout
    assert output.count("scale. Every vector is the reference's times 1.02.") == 3
    assert 'shards [1, 3] and on processes ["gateway-1"]' in output


def test_names_term_weights_that_only_queries_use(loaded_cluster, sample_oracle):
    cluster = loaded_cluster
    cluster.client.inject_fault(kind="terms", variant="query_weights", shard=0, replica=0, stored_fraction=1)
    (incident,) = wait_for_incidents(cluster, 0, 1)
    assert incident["explanation"]["cause"] == "terms" and incident["damaged_vector_count"] == 0
    cluster.client.inject_fault(kind="terms", variant="query_weights", gateway="gateway-0")
    body = {"query": "termination for convenience", "timeout_ms": 30_000}

    def search_fully():
        response = cluster.client.send_request("POST", "/v1/search", body)
        return response.status == 200 and not response.parse_json()["partial"] and response.parse_json()

    assert list_hits(wait_until(search_fully, "the gateway answers")) == sample_oracle.search(body["query"])

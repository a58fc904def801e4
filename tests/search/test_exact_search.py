"""Answers equal an exhaustive scan with an embedder that shares no code with the product."""

import pytest
from support.binary import run_driftless
from support.corpus import make_queries, read_passages
from support.embedder import Embedder
from support.oracle import Oracle


@pytest.mark.parametrize("shard_count", [1, 4, 16])
def test_answers_equal_exhaustive_scan(start_cluster, sample_passages, sample_oracle, shard_count):
    cluster = start_cluster(shards=shard_count)
    cluster.client.load_passages(sample_passages)
    for index, query in enumerate(make_queries(sample_passages, 300, seed=shard_count)):
        sample_oracle.check_search(cluster.get_client(index % 2), query)


@pytest.mark.parametrize("shard_count", [1, 4, 16])
def test_answers_equal_exhaustive_scan_on_cuad(shared_data, fit_model, start_cluster, shard_count):
    passage_path = shared_data / "passages-cuad.jsonl.gz"
    passages = read_passages(passage_path)
    model_path = fit_model("cuad", passages)
    cluster = start_cluster(shards=shard_count, model=model_path)
    cluster.run_command("load", passage_path)
    oracle = Oracle(Embedder(model_path), passages)
    other_passages = read_passages(shared_data / "acord/corpus.jsonl.gz")
    queries = make_queries(passages, 500, seed=1) + make_queries(other_passages, 500, seed=2)
    for index, query in enumerate(queries):
        oracle.check_search(cluster.get_client(index % 2), query)


def test_default_model_serves_single_node_cluster(start_cluster, sample_passages, tmp_path):
    run_driftless("model", "create", "--output", tmp_path / "default.model")
    client = start_cluster(model=None, shards=2, replicas=1, nodes=1, gateways=1).client
    assert client.search("empty cluster")["hits"] == []
    client.load_passages(sample_passages)
    oracle = Oracle(Embedder(tmp_path / "default.model"), sample_passages)
    for query in make_queries(sample_passages, 50, seed=1):
        oracle.check_search(client, query)


def test_ties_are_ordered_by_id_bytes(start_cluster, embedder):
    # UTF-16 order, signed bytes, numeric order and a prefix comparison each order these differently.
    prefixes = ["z", "Z", "é", "\uffee", "😀", "a", "a\0", "common-prefix-longer-than-sixteen-bytes-"]
    passages = [
        {"id": f"{prefix}{number}", "text": "This clause is boilerplate."}
        for number in reversed(range(150))
        for prefix in prefixes
    ]
    client = start_cluster().client
    client.load_passages(passages)
    oracle = Oracle(embedder, passages)
    for k in (1, 10, 333, 1000):
        oracle.check_search(client, "boilerplate clause", k)


def test_answers_stay_exact_after_mass_edit_and_delete(loaded_cluster, embedder, sample_passages):
    edited = [
        passage | {"text": other["text"], "metadata": {"edited": "yes"}}
        for passage, other in zip(sample_passages[:500], reversed(sample_passages), strict=False)
    ]
    deletes = [{"id": passage["id"], "delete": True} for passage in sample_passages[500:1400]]
    loaded_cluster.client.load_passages(edited + deletes)
    oracle = Oracle(embedder, edited + sample_passages[1400:])
    for query in make_queries(sample_passages, 50, seed=1):
        oracle.check_search(loaded_cluster.client, query)
        oracle.check_search(loaded_cluster.client, query, search_filter={"edited": "yes"})
    assert len(oracle.check_search(loaded_cluster.client, "notice", k=1000)["hits"]) == 700

"""Answers stay exact on a shard that is large enough for the index to prune, while its layout changes."""

import json
import random

import pytest
from support.binary import run_driftless
from support.checker import check_history
from support.corpus import write_passages
from support.drift import DRIFTS, wait_for_repair
from support.history import Recorder
from support.metrics import read_node_metric
from support.waiting import wait_until
from support.workload import Workload


def count_pruned_pairs(cluster):
    """The number of (query, row) pairs that node-0 has searched through a layout."""
    return read_node_metric(cluster, "node-0", 'driftless_index_pairs_total{kind="covered"}')


def wait_for_pruned_answers(cluster, workload):
    previous_count = count_pruned_pairs(cluster)
    wait_until(lambda: count_pruned_pairs(cluster) > previous_count, "searches use a layout", timeout_s=600)
    workload.wait_for_progress(full_answer_count=300, write_count=20)


@pytest.mark.parametrize("passage_count", [420_000, pytest.param(1_200_000, marks=pytest.mark.long)])
def test_pruned_answers_are_exact(
    start_cluster, sample_passages, embedders_by_space, tmp_path, passage_count
):
    path = write_passages(tmp_path / "passages.jsonl", sample_passages)
    corpus = run_driftless(
        "bench", "corpus", path, "--count", passage_count, "--identical-count", 2000
    ).stdout
    passages = [json.loads(line) for line in corpus.split("\n") if line]
    for index, passage in enumerate(passages):
        passage["metadata"] = {"group": str(index % 997)} if index % 2 else {"group": "1"}
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1)
    cluster.client.load_passages(passages, batch_size=10_000)
    generator = random.Random(1)
    options = {"search_rate": 60, "write_rate": 3, "query_count": 300, "extra_texts": [passages[0]["text"]]}
    with Workload(cluster.urls, passages, **options) as workload:
        wait_for_pruned_answers(cluster, workload)
        recorder = Recorder(cluster.urls, workload.history, generator, timeout_s=120)
        # Edit and delete rows that the layout holds, and insert enough for it to be rebuilt.
        for batch in range(passage_count // 20_000):
            changes = [
                (
                    passage["id"] if line % 3 else f"new-{batch}-{line}",
                    None if line % 3 == 1 else generator.choice(passages)["text"],
                    {"batch": str(batch), "group": "0"},
                )
                for line, passage in enumerate(generator.sample(passages, 6000))
            ]
            recorder.write_bulk(changes, retry_timeout_s=60)
        wait_for_pruned_answers(cluster, workload)
        body = DRIFTS["weights"] | {"shard": 0, "stored_fraction": 0.01}
        cluster.client.inject_fault(**body)
        wait_for_repair(cluster, previous_alarm_count=0)
        wait_for_pruned_answers(cluster, workload)
    workload.read_final_state({write.passage_id for write in generator.sample(workload.history.writes, 2000)})
    violations = check_history(workload.history, embedders_by_space, 1)
    assert not violations, str(violations)

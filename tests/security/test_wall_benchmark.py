"""The benchmark's profile `walls` checks the answers against its own model of the walls."""

import json

from support.binary import run_driftless
from support.corpus import write_passages
from support.keys import connect, create_admin_key
from support.walls import put_wall


def test_check_passes_under_the_profiles_walls_and_fails_under_others(
    start_cluster, model_path, sample_passages, tmp_path
):
    cluster = start_cluster(shards=1, nodes=1, gateways=1)
    corpus = [
        write_passages(tmp_path / "sources.jsonl", sample_passages),
        "--profile",
        "walls",
        "--count",
        2000,
    ]
    cluster.client.send_bulk(run_driftless("bench", "corpus", *corpus).stdout.encode()).expect_json()
    secret = create_admin_key(cluster.client, "root")

    def run_benchmark():
        traffic = [
            "--rate",
            20,
            "--duration",
            2,
            "--warmup",
            0,
            "--walls",
            2000,
            "--timeout-ms",
            10_000,
            "--model",
            model_path,
        ]
        return json.loads(
            cluster.run_command("bench", "run", *corpus, *traffic, "--api-key", secret, check=False).stdout
        )

    report = run_benchmark()
    assert report["check"]["checked"] > 0 and report["check"]["wrong"] == 0, report["request_errors"]
    assert report["wall_changes"]["count"] > 0
    put_wall(connect(cluster, secret), "unknown", {"office": "office-0"}, allow_only=[])
    assert run_benchmark()["check"]["wrong"] > 0

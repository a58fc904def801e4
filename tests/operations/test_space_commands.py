"""`driftless space upgrade` under search and write load."""

import pytest
from support.binary import get_model_space
from support.corpus import make_queries
from support.embedder import Embedder
from support.oracle import Oracle
from support.workload import Workload


@pytest.fixture(scope="module")
def target_space(other_model_path):
    return get_model_space(other_model_path)


@pytest.fixture(scope="module")
def both_embedders(embedders_by_space, other_model_path, target_space):
    return embedders_by_space | {target_space: Embedder(other_model_path)}


def wait_for_stage(cluster, stage):
    def has_stage(state):
        return state["active_controller"] and (state["upgrade"] or {}).get("stage") == stage

    return cluster.wait_for_state(has_stage, f"the upgrade's stage is {stage}")


def check_equals_fresh_build(cluster, embedder, passages, space):
    oracle = Oracle(embedder, passages)
    for query in make_queries(passages, 20, seed=1):
        assert oracle.check_search(cluster.client, query, k=100)["space"] == space


@pytest.mark.smoke
def test_upgrade_under_load_gives_only_full_exact_answers(
    loaded_cluster, sample_passages, other_model_path, target_space, both_embedders
):
    with Workload(loaded_cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        result = loaded_cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
        workload.wait_for_progress()
    assert target_space in result.stdout
    passages = workload.check_promises(both_embedders, 4)
    assert workload.history.count_operations()["partial_answers"] == 0
    check_equals_fresh_build(loaded_cluster, both_embedders[target_space], passages, target_space)
    state = loaded_cluster.client.get_cluster_state()
    assert (state["space"], state["target_space"], state["drift_alarm_count"]) == (target_space, None, 0)
    assert "already" in loaded_cluster.run_command("space", "upgrade", "--model", other_model_path).stdout


def test_upgrade_resumes_after_kill_of_every_process_in_each_stage(
    loaded_cluster, sample_passages, other_model_path, target_space, both_embedders
):
    cluster = loaded_cluster
    with Workload(cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        # Without a majority, the upgrade cannot get past the stage "building".
        cluster.kill_processes("node-1", "node-2")
        cluster.run_command("space", "upgrade", "--model", other_model_path)
        for stage, stopped_names in [("building", ["node-1", "node-2"]), ("retiring", [])]:
            cluster.kill_processes(*filter(cluster.is_running, cluster.list_names()))
            cluster.start_processes(*(name for name in cluster.list_names() if name not in stopped_names))
            wait_for_stage(cluster, stage)
        cluster.kill_processes(*cluster.list_names())
        cluster.start_all()
        wait_for_stage(cluster, None)
        workload.wait_for_progress()
    passages = workload.check_promises(both_embedders, 4)
    check_equals_fresh_build(cluster, both_embedders[target_space], passages, target_space)


def test_aborted_upgrade_keeps_old_space(loaded_cluster, other_model_path, model_path, sample_oracle):
    cluster = loaded_cluster
    cluster.kill_processes("node-1", "node-2")
    cluster.run_command("space", "upgrade", "--model", other_model_path)
    wait_for_stage(cluster, "building")
    status = cluster.run_command("status").stdout
    assert "upgrade       building" in status and "node-1 is dead" in status
    assert "in progress" in cluster.run_command("space", "upgrade", "--model", model_path, check=False).stderr
    cluster.run_command("space", "abort")
    cluster.start_all()
    assert wait_for_stage(cluster, None)["space"] == get_model_space(model_path)
    cluster.client.delete_passage("unknown")
    sample_oracle.check_search(cluster.client, "notice")
    assert "no upgrade" in cluster.run_command("space", "abort", check=False).stderr


def test_upgrade_rejects_damaged_bundle(start_cluster, other_model_path):
    client = start_cluster().client
    for body in (b"", other_model_path.read_bytes()[:-1]):
        response = client.send_request("POST", "/v1/space/upgrade", body)
        assert response.status == 400 and b"not a model bundle" in response.body
    assert client.get_cluster_state()["target_space"] is None

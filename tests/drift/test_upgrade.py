"""A model upgrade under load gives no partial and no mixed answer, and equals a fresh build."""

import shutil

import pytest
from support.binary import get_model_space
from support.cluster import list_replicas
from support.corpus import make_queries
from support.drift import DRIFTS
from support.embedder import Embedder
from support.format1_model import FORMAT1_SPACE, write_format1_model
from support.oracle import Oracle, list_hits
from support.workload import Workload


@pytest.fixture(scope="module")
def new_space(other_model_path):
    return get_model_space(other_model_path)


@pytest.fixture(scope="module")
def both_embedders(embedders_by_space, other_model_path, new_space):
    return embedders_by_space | {new_space: Embedder(other_model_path)}


def wait_for_space(cluster, space):
    def is_switched(state):
        spaces = {state["space"]} | {replica["space"] for replica in list_replicas(state)}
        return state["target_space"] is None and spaces == {space}

    cluster.wait_for_state(is_switched, f"every replica is in space {space}")
    cluster.wait_until_verified()


def check_final_answers(cluster, embedder, passages):
    oracle = Oracle(embedder, passages)
    for index, query in enumerate(make_queries(passages, 20, seed=1)):
        oracle.check_search(cluster.get_client(index % 2), query, k=200)


def test_format_1_cluster_upgrades_under_load(
    start_cluster, sample_passages, other_model_path, new_space, both_embedders, tmp_path
):
    old_model_path = write_format1_model(tmp_path / "format1.model")
    embedders = {FORMAT1_SPACE: Embedder(old_model_path), new_space: both_embedders[new_space]}
    cluster = start_cluster(model=old_model_path)
    cluster.client.load_passages(sample_passages)
    assert cluster.client.search("termination", rerank=True)["hits"][0]["rerank_score"] > 0
    with Workload(cluster.urls, sample_passages, write_rate=60) as workload:
        workload.wait_for_progress()
        cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
        wait_for_space(cluster, new_space)
        workload.wait_for_progress()
    assert {search.space for search in workload.history.searches} >= set(embedders)
    assert cluster.client.get_cluster_state()["drift_alarm_count"] == 0
    check_final_answers(cluster, embedders[new_space], workload.check_promises(embedders, 4))


@pytest.mark.smoke
def test_upgrade_under_load_equals_fresh_build(
    start_cluster, loaded_cluster, sample_passages, other_model_path, new_space, both_embedders
):
    with Workload(loaded_cluster.urls, sample_passages, write_rate=60) as workload:
        workload.wait_for_progress()
        loaded_cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
        assert loaded_cluster.client.get_cluster_state()["space"] == new_space
        wait_for_space(loaded_cluster, new_space)
        workload.wait_for_progress()
    passages = workload.check_promises(both_embedders, 4)
    searches = workload.history.searches
    assert {search.space for search in searches} >= set(both_embedders)
    # A slow machine may miss a deadline; nothing else may exclude a shard.
    assert {reason for search in searches for _, reason in search.excluded} <= {"overloaded", "unreachable"}
    assert loaded_cluster.client.get_cluster_state()["drift_alarm_count"] == 0
    fresh_client = start_cluster(model=other_model_path, shards=1, replicas=1, nodes=1, gateways=1).client
    fresh_client.load_passages(passages)
    for query in make_queries(passages, 40, seed=1):
        upgraded, fresh = loaded_cluster.client.search(query, k=200), fresh_client.search(query, k=200)
        assert (upgraded["space"], list_hits(upgraded)) == (fresh["space"], list_hits(fresh))


def test_upgrade_gives_no_partial_answer(loaded_cluster, other_model_path, model_path, new_space):
    """With a long timeout_ms, slowness cannot explain a partial answer."""
    for path in (other_model_path, model_path):
        space = get_model_space(path)
        loaded_cluster.run_command("space", "upgrade", "--model", path)
        answer_count = 0
        while answer_count < 500:
            answer = loaded_cluster.get_client(answer_count % 2).search("notice period")
            assert not answer["partial"], answer["shards"]
            answer_count += answer["space"] == space
        wait_for_space(loaded_cluster, space)


@pytest.mark.parametrize(
    "roles", [("controller",), ("node",), ()], ids=lambda roles: "-".join(roles) or "all"
)
def test_upgrade_resumes_after_crash(
    loaded_cluster, sample_passages, other_model_path, new_space, both_embedders, roles
):
    with Workload(loaded_cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        loaded_cluster.run_command("space", "upgrade", "--model", other_model_path)
        loaded_cluster.kill_processes(*loaded_cluster.list_names(*roles))
        loaded_cluster.start_all()
        wait_for_space(loaded_cluster, new_space)
        workload.wait_for_progress()
    check_final_answers(loaded_cluster, both_embedders[new_space], workload.check_promises(both_embedders, 4))


@pytest.mark.parametrize("is_wiped", [False, True], ids=["old_disk", "empty_disk"])
def test_processes_that_missed_upgrade_join_new_space(
    loaded_cluster, sample_passages, other_model_path, new_space, both_embedders, is_wiped
):
    cluster = loaded_cluster
    with Workload(cluster.urls, sample_passages) as workload:
        cluster.kill_processes("node-2")
        cluster.pause_processes("gateway-1")
        cluster.run_command("space", "upgrade", "--model", other_model_path)
        cluster.wait_for_state(lambda state: state["space"] == new_space, "queries have switched")
        workload.wait_for_progress()
        if is_wiped:
            shutil.rmtree(cluster.get_data_directory("node-2"))
        cluster.resume_processes("gateway-1")
        cluster.start_processes("node-2")
        wait_for_space(cluster, new_space)
        cluster.kill_processes("node-0")
        workload.wait_for_progress(full_answer_count=200)
    check_final_answers(cluster, both_embedders[new_space], workload.check_promises(both_embedders, 4))


def test_drift_during_upgrade_changes_no_answer(
    loaded_cluster, sample_passages, other_model_path, new_space, both_embedders
):
    with Workload(loaded_cluster.urls, sample_passages) as workload:
        loaded_cluster.run_command("space", "upgrade", "--model", other_model_path)
        for target in [{"gateway": "gateway-0"}] + [
            {"shard": shard, "stored_fraction": 1} for shard in range(4)
        ]:
            loaded_cluster.client.inject_fault(**DRIFTS["weights"], **target)
        wait_for_space(loaded_cluster, new_space)
        workload.wait_for_progress(full_answer_count=200)
    check_final_answers(loaded_cluster, both_embedders[new_space], workload.check_promises(both_embedders, 4))


def test_cursor_from_old_space_is_refused(loaded_cluster, other_model_path, new_space):
    body = {"query": "audit", "cursor": loaded_cluster.client.search("audit")["next_cursor"]}
    loaded_cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
    wait_for_space(loaded_cluster, new_space)
    assert "space" in loaded_cluster.client.send_request("POST", "/v1/search", body).expect_error(409)

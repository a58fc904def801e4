"""Shards split while they serve, and keep everything that a client or an operator relies on."""

import shutil

import pytest
from support.cluster import list_replicas
from support.oracle import compute_shard
from support.recovery import erase_disks, kill_all_processes, restore_etcd_snapshot, save_etcd_snapshot
from support.repositories import DirectoryRepository, read_contents
from support.splits import (
    assert_no_operation_failed,
    list_shard_ids,
    send_change,
    split_shards,
    use_all_features,
)
from support.waiting import wait_until
from support.walls import create_admin_and_lawyer, list_found_ids, put_wall
from support.workload import Workload


def read_versions(cluster):
    return {passage["id"]: passage["version"] for passage in cluster.client.list_passages()}


@pytest.mark.smoke
def test_answers_stay_full_and_exact(loaded_cluster, sample_passages, embedders_by_space):
    with Workload(loaded_cluster.urls, sample_passages, write_rate=100) as workload:
        workload.wait_for_progress()
        split_shards(loaded_cluster, 8)
        workload.wait_for_progress()
    passages = workload.check_promises(embedders_by_space, 4, max_split_count=4)
    assert_no_operation_failed(workload.history)
    state = loaded_cluster.wait_for_state(
        lambda state: (
            state["passage_count"] == len(passages) and state["auxiliary_shards"][0]["passage_count"] == 0
        ),
        "only the children have passages",
    )
    assert list_shard_ids(state) == list(range(4, 12))
    assert [shard["shard"] for shard in state["auxiliary_shards"]] == [0]
    assert state["drift_alarm_count"] == 0
    assert all(passage["shard"] == compute_shard(passage["id"], 4, 4) for passage in passages)


def test_documents_changes_by_filter_lists_and_declarations_work_throughout(start_cluster):
    cluster = start_cluster(shards=2)
    with use_all_features(cluster):
        split_shards(cluster, 16)


def test_versions_cursors_and_retries_outlast_a_split(loaded_cluster, sample_passages):
    client = loaded_cluster.client
    lines = [{"id": f"line-{index}", "text": "first", "metadata": {"batch": "a"}} for index in range(50)]
    client.send_bulk(lines, {"Idempotency-Key": "bulk"}).expect_json()
    deletion = {"filter": {"batch": "a"}}
    assert send_change(client, "/v1/delete", deletion, "delete")["deleted_count"] == 50
    client.load_passages([line | {"text": "second"} for line in lines])
    versions = read_versions(loaded_cluster)
    query = sample_passages[0]["text"]
    first_page = client.search(query, k=5)
    expected_ids = [hit["id"] for hit in client.search(query, k=10)["hits"]]

    split_shards(loaded_cluster, 16)
    assert client.send_bulk(lines, {"Idempotency-Key": "bulk"}).expect_json()["acknowledged"] == 50
    assert send_change(client, "/v1/delete", deletion, "delete")["deleted_count"] == 50
    assert read_versions(loaded_cluster) == versions
    second_page = client.search(query, k=5, cursor=first_page["next_cursor"])
    assert [hit["id"] for hit in first_page["hits"] + second_page["hits"]] == expected_ids
    assert client.put_passage("line-0", "third") > versions["line-0"]

    loaded_cluster.stop_all()
    loaded_cluster.start_all()
    assert read_versions(loaded_cluster).keys() == versions.keys()


def test_erasure_leaves_no_text_in_a_parent(loaded_cluster):
    secret_ids = [f"secret-{index}" for index in range(20)]
    for passage_id in secret_ids:
        loaded_cluster.client.put_passage(passage_id, "7f3a9c1e5b2d8f604a1c")
    loaded_cluster.client.load_passages(
        [{"id": passage_id, "delete": True} for passage_id in secret_ids[:10]]
    )
    loaded_cluster.run_command("shards", "split", "--to", 8)
    loaded_cluster.client.load_passages(
        [{"id": passage_id, "delete": True} for passage_id in secret_ids[10:]]
    )
    assert "Erased in" in loaded_cluster.run_command("erase", "--wait").stdout
    loaded_cluster.stop_all()
    for name in loaded_cluster.list_names("node"):
        directory = loaded_cluster.get_data_directory(name)
        assert not [
            path
            for path in directory.rglob("*")
            if path.is_file() and b"7f3a9c1e5b2d8f604a1c" in path.read_bytes()
        ]
        assert not [shard for shard in (1, 2, 3) if any(directory.glob(f"database/*/{shard}/*"))]


def test_backups_before_during_and_after_a_split_restore(loaded_cluster, start_cluster, tmp_path):
    repository = DirectoryRepository(tmp_path / "repository")
    contents = read_contents(loaded_cluster)
    repository.create_backup(loaded_cluster)
    loaded_cluster.run_command("shards", "split", "--to", 12)
    while loaded_cluster.client.get_cluster_state()["split"]:
        assert repository.create_backup(loaded_cluster)["passage_count"] == len(contents)
    loaded_cluster.client.load_passages(
        [{"id": passage_id, "delete": True} for passage_id in list(contents)[:100]]
    )
    repository.run_command(loaded_cluster, "restore", "--only-missing")
    assert read_contents(loaded_cluster) == contents

    repository.create_backup(loaded_cluster)
    copy = start_cluster(shards=1)
    split_shards(copy, 3)
    repository.run_command(copy, "restore")
    assert read_contents(copy) == contents


def test_walls_hold_and_change_during_splits(start_cluster):
    cluster = start_cluster(shards=2)
    admin, lawyer = create_admin_and_lawyer(cluster)
    admin.send_request("POST", "/v1/shards/split", {"shard_count": 8}).expect_json()
    while admin.get_cluster_state()["split"]:
        put_wall(admin, "w", {"matter": "closed"}, deny=["key:ann"])
        assert list_found_ids(lawyer) == {"open"}
        assert lawyer.send_request("PUT", "/v1/passages/closed", {"text": "Merger."}).status in (
            403,
            404,
            409,
        )
        put_wall(admin, "w", {"matter": "closed"}, deny=["key:other"])
        assert list_found_ids(lawyer) == {"open", "closed"}


def test_passage_that_was_walled_and_deleted_before_a_split_is_not_restored(start_cluster, tmp_path):
    cluster = start_cluster(shards=1)
    repository = DirectoryRepository(tmp_path / "repository")
    notes = [{"id": f"note-{index}", "text": "a note", "metadata": {"client": "acme"}} for index in range(40)]
    cluster.client.load_passages(notes)
    repository.create_backup(cluster)
    cluster.client.load_passages([note | {"metadata": {"matter": "merger"}} for note in notes[:20]])
    cluster.client.load_passages([{"id": note["id"], "delete": True} for note in notes])
    split_shards(cluster, 4)
    assert (
        "20 passages are not restored"
        in repository.run_command(cluster, "restore", "--only-missing", check=False).stderr
    )
    assert read_versions(cluster).keys() == {note["id"] for note in notes[20:]}


def test_gateway_with_the_old_map_gets_no_stale_answer(loaded_cluster):
    """It cannot reach the controller either, so it has only the parents to ask."""
    loaded_cluster.client.put_passage("lease", "old")
    loaded_cluster.get_client(1).search("old")
    loaded_cluster.kill_processes("gateway-1")
    split_shards(loaded_cluster, 8)
    loaded_cluster.client.put_passage("lease", "new")
    controllers = loaded_cluster.list_names("controller")
    loaded_cluster.kill_processes(*controllers)
    loaded_cluster.start_processes("gateway-1")
    stale_client = loaded_cluster.get_client(1)
    body = {"query": "old", "timeout_ms": 1000}
    answer = wait_until(
        lambda: (
            (response := stale_client.send_request("POST", "/v1/search", body)).status == 200 and response
        ),
        "it answers by its stored routes",
    ).parse_json()
    assert (answer["hits"], answer["shards"]["searched"]) == ([], 0)
    stale_client.send_request("POST", "/v1/count", {}).expect_error(503)
    loaded_cluster.start_processes(*controllers)
    loaded_cluster.wait_for_full_answers()
    assert stale_client.get_passage("lease")["text"] == "new"


def test_restored_etcd_recovers_the_splits(start_cluster, sample_passages, tmp_path):
    cluster = start_cluster(shards=2, controllers=1)
    cluster.client.load_passages(sample_passages)
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    split_shards(cluster, 5)
    cluster.client.load_passages([{"id": f"new-{index}", "text": "new"} for index in range(50)])
    versions = read_versions(cluster)
    kill_all_processes(cluster)
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    erase_disks(cluster, ["controller-0", *cluster.list_names("gateway")])
    cluster.start_all()
    assert list_shard_ids(cluster.wait_until_verified()) == list(range(3, 8))
    assert read_versions(cluster) == versions
    split_shards(cluster, 8)
    assert read_versions(cluster) == versions


def test_node_with_a_disk_from_before_the_split_catches_up(loaded_cluster, tmp_path):
    directory = loaded_cluster.get_data_directory("node-1")
    loaded_cluster.kill_processes("node-1")
    shutil.copytree(directory, tmp_path / "old")
    loaded_cluster.start_processes("node-1")
    split_shards(loaded_cluster, 8)
    versions = read_versions(loaded_cluster)
    loaded_cluster.kill_processes("node-1")
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "old", directory)
    loaded_cluster.start_processes("node-1")
    loaded_cluster.wait_until_verified()
    loaded_cluster.wait_for_state(
        lambda state: [node["replica_count"] for node in state["nodes"]] == [9] * 3, "the parents are deleted"
    )
    loaded_cluster.kill_processes("node-0")
    assert read_versions(loaded_cluster) == versions


def test_children_stay_in_their_group_and_spread_to_new_nodes(start_cluster, sample_passages):
    cluster = start_cluster(shards=2, nodes=6, zones=3)
    cluster.client.load_passages(sample_passages)

    def list_replica_sets(state):
        return sorted(tuple(replica["node"] for replica in shard["replicas"]) for shard in state["shards"])

    groups = list_replica_sets(cluster.client.get_cluster_state())
    split_shards(cluster, 6)
    cluster.options["nodes"] = 9
    cluster.start_all()
    state = cluster.wait_until_verified()
    assert set(groups) < set(list_replica_sets(state))
    assert len(set(list_replica_sets(state))) == 3 and len(list_replicas(state)) == 18
    assert all(zone["node_count"] == 3 for zone in state["zones"])
    assert cluster.client.count_passages() == len(sample_passages)


def test_refuses_bad_counts_and_excludes_upgrades(start_cluster, other_model_path):
    cluster = start_cluster()
    for body, expected_text in [
        ({"shard_count": 3}, "expected 4"),
        ({"shard_count": 4097}, "to 4096"),
        ({"shard_count": "8"}, "shard_count"),
        ({"shards": 8}, "shard_count"),
    ]:
        assert expected_text in cluster.client.send_request("POST", "/v1/shards/split", body).expect_error(
            400
        )
    cluster.kill_processes("node-2")
    cluster.wait_for_state(lambda state: not state["nodes"][2]["alive"], "node-2 is dead")
    cluster.run_command("shards", "split", "--to", 8)
    assert "4 of 8 shards: shard 0 has a replica that is not ready" in cluster.run_command("status").stdout
    upgrade = cluster.run_command("space", "upgrade", "--model", other_model_path, check=False)
    assert "shards are being split" in upgrade.stderr
    split_shards(cluster, 4)
    cluster.start_processes("node-2")
    split_shards(cluster, 6)
    cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")

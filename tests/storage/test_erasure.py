"""Deleted and replaced passages leave the files of every node. The unit tests look inside compressed files."""

import secrets

from support.waiting import wait_until


def put_secret_passage(cluster):
    """Returns the ID, the text and the metadata value."""
    passage_id, text, client = (secrets.token_hex(16) for _ in range(3))
    cluster.client.put_passage(passage_id, text, {"client": client})
    return passage_id, text, client


def find_files(cluster, *values):
    """Pauses the nodes meanwhile, so that no content can move to a file that has already been read."""
    running_names = list(filter(cluster.is_running, cluster.list_names("node")))
    cluster.pause_processes(*running_names)
    paths = [
        path for name in cluster.list_names("node") for path in cluster.get_data_directory(name).rglob("*")
    ]
    contents = {path: path.read_bytes() for path in paths if path.is_file()}
    cluster.resume_processes(*running_names)
    return [path for path, content in contents.items() if any(value.encode() in content for value in values)]


def test_erases_replicas_drained_nodes_and_damaged_databases(start_cluster, sample_passages):
    cluster = start_cluster(shards=2, nodes=4)
    cluster.client.load_passages(sample_passages)
    deleted, replaced, kept = (put_secret_passage(cluster) for _ in range(3))
    cluster.kill_processes("node-1")
    (cluster.get_data_directory("node-1") / "database/CURRENT").unlink()
    cluster.start_processes("node-1")
    quarantine = cluster.get_data_directory("node-1") / "database.corrupt"
    wait_until(quarantine.exists, f"{quarantine} exists")
    cluster.wait_until_verified()
    cluster.client.delete_passage(deleted[0])
    cluster.client.put_passage(replaced[0], "amended")
    cluster.run_command("nodes", "drain", "node-0", "--wait")
    assert find_files(cluster, *deleted) and find_files(cluster, *replaced[1:])

    assert "Erased in" in cluster.run_command("erase", "--wait").stdout
    assert find_files(cluster, *deleted, *replaced[1:]) == []
    assert not quarantine.exists()
    cluster.stop_all()
    cluster.start_all()
    assert cluster.client.get_passage(kept[0])["text"] == kept[1]
    assert cluster.client.get_passage(replaced[0])["text"] == "amended"


def test_names_and_awaits_a_replica_that_missed_the_delete(start_cluster):
    cluster = start_cluster(shards=1)
    deleted = put_secret_passage(cluster)
    cluster.kill_processes("node-2")
    wait_until(
        lambda: cluster.client.send_request("DELETE", f"/v1/passages/{deleted[0]}").status == 200,
        "the delete is acknowledged",
    )
    assert "waiting for node-2, shard 0: unreachable" in cluster.run_command("erase").stdout
    path = "/v1/erasures/" + cluster.client.send_request("POST", "/v1/erasures").expect_json()["id"]

    def list_awaited_nodes():
        erasure = cluster.get_client(1).send_request("GET", path).expect_json()
        assert erasure["done"] == (not erasure["waiting_for"])
        return [wait["node"] for wait in erasure["waiting_for"]]

    wait_until(lambda: list_awaited_nodes() == ["node-2"], "only node-2 is awaited")
    cluster.start_processes("node-2")
    wait_until(lambda: not list_awaited_nodes(), "the erasure is done")
    assert find_files(cluster, *deleted) == []
    assert "16 hexadecimal digits" in cluster.client.send_request("GET", "/v1/erasures/x").expect_error(400)


def test_erases_on_schedule_without_a_request(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1)
    deleted = put_secret_passage(cluster)
    cluster.client.delete_passage(deleted[0])
    cluster.kill_processes("node-0")
    assert find_files(cluster, *deleted)
    cluster.update_process(
        "node-0", argv=[*cluster.get_process("node-0")["argv"], "--erasure-interval-seconds=2"]
    )
    cluster.start_processes("node-0")
    wait_until(lambda: not find_files(cluster, *deleted), "the passage is erased")

"""A damaged text is repaired from another replica, whatever finds it, and its node stays in service."""

import json
import os
import re
import shutil
import signal

import pytest
from support.corpus import generate_passages, make_queries
from support.database_files import flip_bit, get_database
from support.oracle import Oracle
from support.repositories import DirectoryRepository
from support.waiting import wait_until

NODE_NAMES = ["node-0", "node-1", "node-2"]


@pytest.fixture(scope="module")
def passages():
    """Enough for one pack in each of three shards."""
    return generate_passages(27_000, seed=5)


def get_pack_path(cluster, name, shard):
    return get_database(cluster, name) / f"texts/{shard}/000000.pack"


def load_cluster(cluster, passages, shard_count):
    cluster.client.load_passages(passages)
    paths = [
        get_pack_path(cluster, name, shard)
        for name in cluster.list_names("node")
        for shard in range(shard_count)
    ]
    wait_until(lambda: all(path.exists() for path in paths), "every replica has written a pack")
    cluster.wait_until_verified()
    return cluster


@pytest.fixture
def cluster(start_cluster, passages):
    return load_cluster(start_cluster(shards=3, nodes=3), passages, 3)


def damage_late_text(path):
    """The scrub needs several seconds to reach this text, so a request is likely to find it first."""
    flip_bit(path, path.stat().st_size * 3 // 4)


def damage_most_texts(path):
    with open(path, "r+b") as file:
        file.write(b"\xa5" * (path.stat().st_size * 3 // 4))


def damage_directory(path):
    flip_bit(path, -1000)


def damage_dictionary(path):
    first_copy, second_copy = path.parent.glob("*.dictionary")
    flip_bit(first_copy, 100)
    second_copy.unlink()


def damage_footer(path):
    flip_bit(path, -12)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)


def remove_directory(path):
    shutil.rmtree(path.parent)


def damage_one_shard_per_node(cluster, damage):
    for shard, name in enumerate(NODE_NAMES):
        damage(get_pack_path(cluster, name, shard))


def check_listing(cluster, passages):
    actual = {passage["id"]: passage["text"] for passage in cluster.client.list_passages()}
    assert actual == {passage["id"]: passage["text"] for passage in passages}


def check_no_node_has_failed(cluster):
    for name in cluster.list_names("node"):
        assert "taking all replicas out" not in cluster.read_log(name)


def has_repaired(cluster, name):
    return re.search(r"replaced (\d+) of \1 damaged texts", cluster.read_log(name))


def check_repaired_packs(cluster, passages):
    """Waits for the repairs, and then leaves each repaired pack as the only copy of its texts."""
    wait_until(
        lambda: all(has_repaired(cluster, name) for name in NODE_NAMES), "every node has repaired texts"
    )
    for damaged_shard, name in enumerate(NODE_NAMES):
        for shard in {0, 1, 2} - {damaged_shard}:
            os.truncate(get_pack_path(cluster, name, shard), 0)
    check_listing(cluster, passages)
    check_no_node_has_failed(cluster)


@pytest.mark.parametrize("damage", [damage_late_text, damage_most_texts, truncate_file])
def test_reads_succeed_while_every_node_has_damaged_texts(cluster, embedder, passages, damage):
    damage_one_shard_per_node(cluster, damage)
    oracle = Oracle(embedder, passages)
    for query in make_queries(passages, 10, seed=1):
        oracle.check_search(cluster.client, query, k=100)
    for passage in passages[::500]:
        assert cluster.client.get_passage(passage["id"])["text"] == passage["text"]

    def is_damage_found():
        check_listing(cluster, passages)
        return all(has_repaired(cluster, name) for name in NODE_NAMES)

    wait_until(is_damage_found, "every node has repaired texts")
    check_repaired_packs(cluster, passages)


@pytest.mark.parametrize(
    "damage",
    [damage_late_text, damage_directory, damage_dictionary, damage_footer, os.unlink, remove_directory],
)
def test_packs_damaged_while_stopped_are_repaired_without_a_request(cluster, passages, damage):
    cluster.kill_processes(*NODE_NAMES, signal_number=signal.SIGTERM)
    damage_one_shard_per_node(cluster, damage)
    cluster.start_processes(*NODE_NAMES)
    cluster.wait_until_verified()
    check_repaired_packs(cluster, passages)


def test_backup_is_complete(cluster, passages, tmp_path):
    damage_one_shard_per_node(cluster, damage_most_texts)
    cluster.run_command("backup", tmp_path / "backup")
    assert json.loads((tmp_path / "backup/manifest.json").read_text())["line_count"] == len(passages)
    check_no_node_has_failed(cluster)


def test_backup_to_a_repository_has_no_damaged_text(cluster, passages, start_cluster, tmp_path):
    repository, target = DirectoryRepository(tmp_path / "repository"), start_cluster(nodes=1, replicas=1)
    damage_one_shard_per_node(cluster, damage_most_texts)
    repository.create_backup(cluster)
    repository.run_command(target, "restore")
    check_listing(target, passages)
    check_no_node_has_failed(cluster)


def test_erasure_rewrites_damaged_packs(cluster, passages):
    cluster.client.load_passages([{"id": passage["id"], "delete": True} for passage in passages[::3]])
    damage_one_shard_per_node(cluster, damage_most_texts)
    cluster.run_command("erase", "--wait")
    check_repaired_packs(cluster, [passage for index, passage in enumerate(passages) if index % 3])


def test_empty_node_is_rebuilt_from_damaged_sources_without_vectors(cluster, embedder, passages):
    """Every snapshot and every re-embedding meets damage, but each text has one intact copy."""
    cluster.kill_processes(*NODE_NAMES, signal_number=signal.SIGTERM)
    shutil.rmtree(cluster.get_data_directory("node-0"))
    for numerator, name in enumerate(NODE_NAMES[1:], 2):
        shutil.rmtree(get_database(cluster, name) / "vectors")
        for shard in range(3):
            path = get_pack_path(cluster, name, shard)
            flip_bit(path, path.stat().st_size * numerator // 4)
    cluster.start_processes(*NODE_NAMES)
    cluster.wait_until_verified()
    check_listing(cluster, passages)
    Oracle(embedder, passages).check_search(cluster.client, passages[0]["text"], k=100)
    check_no_node_has_failed(cluster)


@pytest.mark.parametrize("damage", [damage_most_texts, damage_footer])
def test_only_replica_keeps_its_damaged_pack_and_serves_other_texts(start_cluster, passages, damage):
    passages = passages[:9000]
    cluster = load_cluster(
        start_cluster(shards=1, replicas=1, nodes=1, gateways=1, etcd_members=1), passages, 1
    )
    cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
    path = get_pack_path(cluster, "node-0", 0)
    intact_content = path.read_bytes()
    damage(path)
    damaged_content = path.read_bytes()
    cluster.start_processes("node-0")
    wait_until(
        lambda: "no other replica has supplied it" in cluster.read_log("node-0"), "the repair has failed"
    )
    url_path = f"/v1/passages/{passages[-1]['id']}"
    wait_until(
        lambda: cluster.client.send_request("GET", url_path).status == 200, "an intact text is returned"
    )
    assert path.read_bytes() == damaged_content

    cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
    path.write_bytes(intact_content)
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    check_listing(cluster, passages)
    check_no_node_has_failed(cluster)

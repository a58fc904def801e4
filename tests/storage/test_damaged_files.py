"""A damaged or foreign database takes its node out with a clear error, and never changes an answer."""

import os
import re
import shutil
import signal

import pytest
from support.corpus import generate_passages, make_queries
from support.database_files import (
    flip_bit,
    get_current_manifest,
    get_database,
    kill_node_with_used_file,
    list_live_tables,
    run_ldb,
)
from support.oracle import Oracle
from support.waiting import wait_until


@pytest.fixture(scope="module")
def passages():
    """Enough for one pack file."""
    return generate_passages(9000, seed=5)


@pytest.fixture
def cluster(start_cluster, passages):
    cluster = start_cluster(shards=1)
    cluster.client.load_passages(passages)
    for name in cluster.list_names("node"):
        wait_until(lambda name=name: list_files(cluster, name, "*.pack"), f"{name} has written a pack")
    return cluster


def list_files(cluster, name, pattern):
    return list(get_database(cluster, name).rglob(pattern))


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)


def empty_file(path):
    os.truncate(path, 0)


def overwrite_file(path):
    with open(path, "r+b") as file:
        file.write(b"\xa5" * (path.stat().st_size * 9 // 10))


def wait_for_log(cluster, name, text):
    wait_until(lambda: text in cluster.read_log(name), f"{name} logs {text!r}")


def check_answers(cluster, embedder, passages):
    oracle = Oracle(embedder, passages)
    for query in make_queries(passages, 20, seed=1):
        oracle.check_search(cluster.client, query, k=100)


def check_answers_of_node(cluster, name, embedder, passages):
    """Lets the node's copy replace all others, so that the answers can only come from it."""
    for other_name in sorted(set(cluster.list_names("node")) - {name}):
        cluster.kill_processes(other_name)
        shutil.rmtree(cluster.get_data_directory(other_name))
        cluster.start_processes(other_name)
        cluster.wait_until_verified()
    check_answers(cluster, embedder, passages)


def check_node_is_rebuilt(cluster, name, embedder, passages):
    wait_for_log(cluster, name, "moving the corrupt database")
    cluster.wait_until_verified()
    assert get_database(cluster, name).with_suffix(".corrupt").is_dir()
    check_answers_of_node(cluster, name, embedder, passages)


@pytest.mark.parametrize(
    ("kind", "damage"),
    [
        ("table", os.unlink),
        ("table", truncate_file),
        ("manifest", overwrite_file),
        ("current", os.unlink),
        ("log", overwrite_file),
        ("log", empty_file),
    ],
)
def test_node_with_damaged_file_is_rebuilt(cluster, embedder, passages, kind, damage):
    # The first restart writes the tables, which were in memory until then.
    cluster.kill_processes("node-0")
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    damage(kill_node_with_used_file(cluster, "node-0", kind))
    cluster.start_processes("node-0")
    check_node_is_rebuilt(cluster, "node-0", embedder, passages)


def test_damaged_leftover_files_change_no_answer(cluster, embedder, passages):
    database = get_database(cluster, "node-0")
    log_path = kill_node_with_used_file(cluster, "node-0", "log")
    superseded_contents = {path: path.read_bytes() for path in (log_path, get_current_manifest(database))}
    cluster.start_processes("node-0")
    wait_until(lambda: not any(path.exists() for path in superseded_contents), "recovery has removed them")
    cluster.wait_until_verified()
    table_path = kill_node_with_used_file(cluster, "node-0", "table")
    unnamed_contents = {
        database / "MANIFEST-000999": get_current_manifest(database).read_bytes(),
        database / "000998.sst": table_path.read_bytes(),
        database / "texts/0/000001.pack": list_files(cluster, "node-1", "*.pack")[0].read_bytes(),
    }
    for path, content in (superseded_contents | unnamed_contents).items():
        path.write_bytes(content)
        overwrite_file(path)

    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    check_answers_of_node(cluster, "node-0", embedder, passages)
    assert "taking all replicas out" not in cluster.read_log("node-0")


@pytest.mark.parametrize(("kind", "damage"), [("current", os.unlink), ("log", truncate_file)])
def test_only_replica_returns_with_its_restored_file(start_cluster, embedder, passages, kind, damage):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, etcd_members=1)
    cluster.client.load_passages(passages)
    wait_until(lambda: list_files(cluster, "node-0", "*.pack"), "node-0 has written a pack")
    path = kill_node_with_used_file(cluster, "node-0", kind)
    content = path.read_bytes()
    damage(path)
    cluster.start_processes("node-0")
    wait_until(lambda: cluster.read_log("node-0").count("taking all replicas out") >= 2, "node-0 has retried")
    assert path.name in cluster.read_log("node-0")
    cluster.kill_processes("node-0")
    path.write_bytes(content)
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    check_answers(cluster, embedder, passages)


def test_damaged_replica_of_one_shard_does_not_block_another_that_needs_the_node(start_cluster, embedder):
    cluster = start_cluster(shards=2, nodes=4)
    blocked_nodes, damaged_nodes = (
        {replica["node"] for replica in shard["replicas"]}
        for shard in cluster.client.get_cluster_state()["shards"]
    )
    damaged_node, other_node = sorted(blocked_nodes & damaged_nodes)
    # Shard 0 then has only those two in sync, and needs both after their restart. Shard 1 needs only one.
    cluster.kill_processes(*(blocked_nodes - damaged_nodes))
    passages = generate_passages(18000, seed=5)
    cluster.client.load_passages(passages)
    cluster.kill_processes(damaged_node, other_node, signal_number=signal.SIGTERM)
    # Without its state, the replica of shard 1 contradicts its records.
    state_key = f"0x{1:016x}{b's'.hex()}"
    database = get_database(cluster, damaged_node)
    run_ldb(f"--db={database}", "--column_family=state", "delete", state_key)
    shutil.rmtree(database / "synced")  # ldb has replaced the files that these markers describe.

    cluster.start_processes(*sorted(blocked_nodes))
    wait_for_log(cluster, damaged_node, "shard 1: deleting the damaged replica")
    cluster.wait_until_verified()
    check_answers(cluster, embedder, passages)
    assert not database.with_suffix(".corrupt").exists()
    (retained,) = database.parent.glob("database.c*")
    assert retained.name.startswith("database.corrupt-")
    assert state_key.upper() not in run_ldb(f"--db={retained}", "--column_family=state", "scan").upper()
    assert f"0x{1:016x}" in run_ldb(f"--db={retained}", "--column_family=records", "scan")


@pytest.mark.parametrize("column_family", ["texts", "records"])
def test_cluster_recovers_from_a_damaged_table_on_every_node(
    start_cluster, embedder, passages, column_family
):
    """Each node's damage is in another shard, so every shard has two intact replicas."""
    cluster = start_cluster(shards=3, nodes=3)
    cluster.client.load_passages(passages, batch_size=50)  # The texts of larger writes bypass the table.
    names = cluster.list_names("node")
    # A restart writes the tables, which were in memory until then.
    cluster.kill_processes(*names, signal_number=signal.SIGTERM)
    cluster.start_processes(*names)
    cluster.wait_until_verified()
    cluster.kill_processes(*names, signal_number=signal.SIGTERM)
    for shard, name in enumerate(names):
        path = max(list_live_tables(get_database(cluster, name), column_family), key=os.path.getsize)
        flip_bit(path, path.stat().st_size * (2 * shard + 1) // 6)
    cluster.start_processes(*names)

    def has_recovered(name):
        return re.search("moving the corrupt database|deleting the damaged replica", cluster.read_log(name))

    wait_until(lambda: all(map(has_recovered, names)), "every node has dropped its damaged data")
    cluster.wait_until_verified()
    check_answers(cluster, embedder, passages)


def flip_middle_bit(path):
    flip_bit(path, path.stat().st_size // 2)


def flip_bit_and_move_database(path):
    flip_middle_bit(path)
    original = path.parent.rename(path.parent.with_name("original"))
    shutil.copytree(original, path.parent)
    shutil.rmtree(original)


@pytest.mark.parametrize(
    "damage_file", [flip_middle_bit, truncate_file, os.unlink, flip_bit_and_move_database]
)
def test_log_of_a_damaged_replica_confirms_the_only_other_one_in_sync(
    start_cluster, embedder, passages, damage_file
):
    cluster = start_cluster(shards=1, nodes=3)
    cluster.kill_processes("node-0")
    cluster.client.load_passages(passages[:3000], batch_size=50)
    # A restart writes the tables, which were in memory until then.
    cluster.kill_processes("node-1", "node-2", signal_number=signal.SIGTERM)
    cluster.start_processes("node-1", "node-2")
    cluster.wait_for_full_answers()
    cluster.kill_processes("node-1", "node-2", signal_number=signal.SIGTERM)
    damage_file(max(list_live_tables(get_database(cluster, "node-1"), "texts"), key=os.path.getsize))
    cluster.start_processes("node-1")
    wait_for_log(cluster, "node-1", "shard 0: the replica stays closed")
    cluster.start_processes("node-0", "node-2")
    cluster.wait_until_verified()
    check_answers(cluster, embedder, passages[:3000])


def test_due_compaction_leaves_a_kept_database_in_service(start_cluster, embedder, passages):
    # The tables of one shard would not overlap, so a compaction would move them without reading them.
    cluster = start_cluster(shards=2, nodes=3)
    cluster.kill_processes("node-0")
    cluster.client.load_passages(passages[:3000], batch_size=50)
    # Each start writes one table of level 0, and the fourth table starts a compaction.
    for start_index in (3000, 3010, 3020):
        cluster.kill_processes("node-1", signal_number=signal.SIGTERM)
        cluster.start_processes("node-1")
        cluster.wait_for_full_answers()
        cluster.client.load_passages(passages[start_index : start_index + 10])
    cluster.kill_processes("node-1", "node-2", signal_number=signal.SIGTERM)
    path = max(list_live_tables(get_database(cluster, "node-1"), "texts"), key=os.path.getsize)
    flip_bit(path, path.stat().st_size // 2)
    cluster.start_processes("node-1")
    wait_for_log(cluster, "node-1", "keeping the corrupt database")
    cluster.start_processes("node-0", "node-2")
    cluster.wait_until_verified()
    check_answers(cluster, embedder, passages[:3030])
    kept_log = cluster.read_log("node-1").partition("keeping the corrupt database")[2]
    assert "Compaction error" not in kept_log


def start_only_damaged_node(cluster, passages):
    """Stop all nodes, and start node-2, which has to keep a database with a damaged table."""
    cluster.client.load_passages(passages, batch_size=50)
    # A restart writes the tables, which were in memory until then.
    cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    cluster.kill_processes(*cluster.list_names("node"), signal_number=signal.SIGTERM)
    path = max(list_live_tables(get_database(cluster, "node-2"), "texts"), key=os.path.getsize)
    flip_bit(path, path.stat().st_size // 2)
    cluster.start_processes("node-2")
    wait_for_log(cluster, "node-2", "the replica stays closed")


def test_kept_database_with_a_damaged_table_is_replaced_later(start_cluster, embedder, passages):
    cluster = start_cluster(shards=1)
    start_only_damaged_node(cluster, passages[:3000])
    cluster.start_processes("node-0", "node-1")
    wait_for_log(cluster, "node-2", "moving the corrupt database")
    cluster.wait_until_verified()
    check_answers_of_node(cluster, "node-2", embedder, passages[:3000])


def test_kept_database_serves_if_another_node_dies_before_its_replacement(start_cluster, embedder, passages):
    cluster = start_cluster(shards=2, controllers=1)
    start_only_damaged_node(cluster, passages[:3000])
    cluster.start_processes("node-0", "node-1")
    wait_for_log(cluster, "node-2", "deleting the damaged replica")
    cluster.kill_processes("node-0")

    def is_acknowledged(batch):
        return cluster.client.send_bulk(batch).parse_json().get("acknowledged") == len(batch)

    # Each start writes one table of level 0, so that a compaction becomes due.
    for start_index in range(3000, 3040, 10):
        cluster.wait_for_full_answers()
        batch = passages[start_index : start_index + 10]
        wait_until(lambda batch=batch: is_acknowledged(batch), "a write is acknowledged")
        cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
        cluster.start_processes("node-2")
    cluster.wait_for_full_answers()
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    check_answers(cluster, embedder, passages[:3040])


def test_database_of_another_cluster_is_refused_and_kept(cluster, start_cluster, embedder, passages):
    other = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, etcd_members=1)
    for index in range(50):
        other.client.put_passage(f"foreign-{index}", passages[index]["text"])
    other.kill_processes("node-0")
    cluster.kill_processes("node-0")
    shutil.rmtree(get_database(cluster, "node-0"))
    get_database(other, "node-0").rename(get_database(cluster, "node-0"))
    cluster.start_processes("node-0")
    wait_for_log(cluster, "node-0", "the data belongs to node-0 of cluster")
    check_answers(cluster, embedder, passages)

    cluster.kill_processes("node-0")
    get_database(cluster, "node-0").rename(get_database(other, "node-0"))
    for restarted in (cluster, other):
        restarted.start_processes("node-0")
        restarted.wait_until_verified()
    assert other.client.get_cluster_state()["passage_count"] == 50

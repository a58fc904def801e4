"""Damage to one file does not keep a node or its other shards out of service."""

import base64
import errno
import os
import random
import re
import subprocess

import pytest
from support.corpus import generate_passages
from support.database_files import flip_bit, get_database, list_live_tables
from support.disk_faults import DiskFaults
from support.waiting import wait_until


def check_ids(cluster, passages):
    cluster.wait_until_verified()
    assert [passage["id"] for passage in cluster.client.list_passages()] == sorted(
        passage["id"] for passage in passages
    )


def find_table_of_shard(cluster, name, shard):
    def has_only_shard(path):
        rows = subprocess.check_output(
            ["sst_dump", f"--file={path}", "--command=scan", "--output_hex"], text=True
        )
        return set(re.findall(r"^'(\w{16})", rows, re.MULTILINE)) == {f"{shard:016X}"}

    return next(filter(has_only_shard, list_live_tables(get_database(cluster, name), "records")))


def load_and_compact(cluster, passages):
    cluster.client.load_passages([*passages, {"id": "temporary", "text": "clause"}])
    cluster.client.delete_passage("temporary")
    cluster.run_command("erase", "--wait")


@pytest.fixture(scope="module")
def large_records():
    """Each of two shards gets a pack, and a table of records of its own."""
    generator = random.Random(1)
    return [
        {
            "id": f"p{index}",
            "text": f"clause {index}",
            "metadata": {"scan": base64.b64encode(generator.randbytes(330)).decode()},
        }
        for index in range(17_000)
    ]


@pytest.mark.parametrize("kind", ["table", "vectors"])
def test_file_with_a_bad_sector_is_replaced(start_cluster, kind):
    cluster = start_cluster(shards=1)
    passages = generate_passages(500, seed=1)
    with DiskFaults(cluster, "node-0") as faults:
        load_and_compact(cluster, passages)
        cluster.kill_processes("node-0")
        database = get_database(cluster, "node-0")
        path = (
            find_table_of_shard(cluster, "node-0", 0)
            if kind == "table"
            else next(database.rglob("*.vectors3"))
        )
        with open(path, "rb") as file:
            faults.set_rule("read", path.name, errno.EIO)
            faults.start_process()
            wait_until(
                lambda: os.readlink(f"/proc/self/fd/{file.fileno()}") != str(path),
                f"{path} is moved or deleted",
            )
    check_ids(cluster, passages)


def test_tables_of_different_shards_that_do_not_open_stop_no_shard(start_cluster, large_records):
    cluster = start_cluster(shards=2)
    load_and_compact(cluster, large_records)
    names = cluster.list_names("node")
    cluster.kill_processes(*names)
    for shard in range(2):
        flip_bit(find_table_of_shard(cluster, names[shard], shard), -1)
    cluster.start_processes(*names)

    def has_recovered(name):
        return re.search("moving the corrupt database|deleting the damaged replica", cluster.read_log(name))

    wait_until(lambda: all(map(has_recovered, names[:2])), "both nodes have dropped their damaged data")
    check_ids(cluster, large_records)


def test_rebuild_stores_the_packs_of_an_intact_shard_once(start_cluster, large_records):
    cluster = start_cluster(shards=2)
    load_and_compact(cluster, large_records)
    database = get_database(cluster, "node-0")
    pack_name = "texts/1/000000.pack"
    wait_until((database / pack_name).exists, "the pack exists")
    cluster.run_command("erase", "--wait")  # Makes the pack's row durable.
    cluster.kill_processes("node-0")
    flip_bit(find_table_of_shard(cluster, "node-0", 0), 100)
    cluster.start_processes("node-0")
    wait_until(lambda: "shard 0: the snapshot ended" in cluster.read_log("node-0"), "node-0 is rebuilt")
    check_ids(cluster, large_records)
    assert (database / pack_name).samefile(database.with_suffix(".corrupt") / pack_name)

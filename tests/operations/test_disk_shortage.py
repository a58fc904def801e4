"""Work that does not fit on a node's disk or in its memory is refused or waits, and the node stays in service."""

import contextlib
import errno
import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.client import Client
from support.disk_faults import DiskFaults
from support.preload import preload_library
from support.recovery import assert_passage_ids, write_passages
from support.waiting import wait_until


def fill_disk(faults):
    faults.set_rule("space", "database", errno.ENOSPC)


def wait_for_shortage(cluster, text):
    cluster.wait_for_state(
        lambda state: any(text in shortage for shortage in state.get("shortages", [])),
        f"a shortage has {text!r}",
    )


def send_put(cluster):
    return cluster.client.send_request("PUT", "/v1/passages/new", {"text": "new clause"})


def test_full_node_refuses_growth_but_deletes_and_restarts(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    ids = write_passages(cluster, "old") | {"keyed"}
    keyed_put = ("PUT", "/v1/passages/keyed", {"text": "rent"}, {"Idempotency-Key": "first"})
    first_reply = cluster.client.send_request(*keyed_put).expect_json()
    with DiskFaults(cluster, "node-0") as faults:
        fill_disk(faults)
        wait_for_shortage(cluster, "1 shards refuse writes")
        assert "the disk of node-0 is full" in cluster.run_command("status").stdout
        for command in (("space", "upgrade", "--model", other_model_path), ("shards", "split", "--to", 2)):
            result = cluster.run_command(*command, check=False)
            assert result.returncode != 0 and "node-0 lacks" in result.stderr
            assert "of disk space" in result.stderr
        faults.restart_process()
        cluster.wait_until_verified()
        wait_for_shortage(cluster, "1 shards refuse writes")
        cluster.client.delete_passage(ids.pop())
        response = send_put(cluster)
        assert response.status == 429 and b"disks of shard 0 are full" in response.body
        body = cluster.client.send_bulk([{"id": "new", "text": "new clause"}]).body
        assert b"disks of shard 0 are full" in body and b"did not acknowledge" not in body
        document = {"id": "new", "text": "new clause"}
        assert "are full" in cluster.client.send_request("POST", "/v1/documents", document).expect_error(429)
        assert cluster.client.send_request(*keyed_put).expect_json() == first_reply
        assert_passage_ids(cluster, ids)
    wait_until(lambda: send_put(cluster).status == 200, "a put succeeds")
    cluster.wait_for_state(lambda state: state.get("shortages") == [], "nothing waits")
    assert "taking all replicas out" not in cluster.read_log("node-0")


def test_full_primary_takes_a_load_while_its_peers_have_room(start_cluster):
    cluster = start_cluster(shards=1, nodes=3, gateways=1, controllers=1)
    batch_count = 24

    def send_batch(batch):
        passages = [{"id": f"p{batch}-{index}", "text": "The rent is due. " * 100} for index in range(20)]
        return Client(cluster.urls[0]).send_bulk(passages).parse_json().get("errors")

    with contextlib.ExitStack() as stack:
        # Each restart can move the primary role.
        faults = {name: stack.enter_context(DiskFaults(cluster, name)) for name in cluster.list_names("node")}
        replicas = cluster.client.get_cluster_state()["shards"][0]["replicas"]
        primary = next(replica["node"] for replica in replicas if replica["primary"])
        fill_disk(faults[primary])
        wait_for_shortage(cluster, f"the disk of {primary} is full")
        # At one batch a second, most of them would time out.
        with ThreadPoolExecutor(batch_count) as executor:
            assert list(executor.map(send_batch, range(batch_count))) == [[]] * batch_count


def test_status_names_the_full_disk_of_a_dead_node(start_cluster):
    cluster = start_cluster(shards=1, nodes=3, gateways=1, controllers=1)
    with DiskFaults(cluster, "node-2") as faults:
        fill_disk(faults)
        wait_for_shortage(cluster, "the disk of node-2 is full")
        cluster.kill_processes("node-2")
        wait_until(
            lambda: "node-2 is dead" in cluster.run_command("status", check=False).stdout, "node-2 is dead"
        )
        assert send_put(cluster).status == 200
        assert "the disk of node-2 is full" in cluster.run_command("status", check=False).stdout


def test_replica_waits_for_a_disk_with_room(start_cluster):
    cluster = start_cluster(shards=1, nodes=4, gateways=1, controllers=1)
    ids = write_passages(cluster, "old")
    with DiskFaults(cluster, "node-3") as faults:
        fill_disk(faults)
        wait_for_shortage(cluster, "the disk of node-3 is full")
        cluster.kill_processes("node-0")
        cluster.wait_for_state(lambda state: not state["nodes"][0]["alive"], "node-0 is dead")
        cluster.run_command("nodes", "drain", "node-0")
        wait_for_shortage(cluster, "1 replicas wait for a node with room: node-3 lacks")
        assert send_put(cluster).status == 200
    cluster.run_command("nodes", "drain", "node-0", "--wait")
    assert_passage_ids(cluster, ids | {"new"})


def test_snapshot_waits_for_disk_space(start_cluster):
    cluster = start_cluster(shards=1, nodes=3, gateways=1, controllers=1)
    ids = write_passages(cluster, "old")
    cluster.run_command("erase", "--wait")  # Trims the logs, so that an empty replica needs a snapshot.
    with DiskFaults(cluster, "node-2") as faults:
        cluster.kill_processes("node-2")
        shutil.rmtree(cluster.get_data_directory("node-2") / "database")
        fill_disk(faults)
        faults.start_process()
        wait_for_shortage(cluster, "node-2 lacks the disk space to receive shard 0")
        assert send_put(cluster).status == 200
    cluster.wait_until_verified()
    assert_passage_ids(cluster, ids | {"new"})
    assert "taking all replicas out" not in cluster.read_log("node-2")


def test_new_replica_replays_no_log_into_the_reserve(start_cluster):
    cluster = start_cluster(shards=1, nodes=4, gateways=1, controllers=1)
    ids = write_passages(cluster, "old")
    with DiskFaults(cluster, "node-3") as faults:
        faults.set_rule("sync", ".log")
        cluster.run_command("nodes", "drain", "node-0")
        cluster.wait_for_state(
            lambda state: any(replica["node"] == "node-3" for replica in state["shards"][0]["replicas"]),
            "node-3 gets a replica",
        )
        cluster.kill_processes("node-3")
        fill_disk(faults)
        assert send_put(cluster).status == 200
        faults.start_process()
        wait_for_shortage(cluster, "node-3 lacks the disk space to receive shard 0")
    cluster.run_command("nodes", "drain", "node-0", "--wait")
    assert_passage_ids(cluster, ids | {"new"})


def test_copy_of_a_split_waits_for_disk_space(start_cluster):
    cluster = start_cluster(shards=1, nodes=3, gateways=1, controllers=1)
    ids = write_passages(cluster, "old")
    with DiskFaults(cluster, "node-2") as faults:
        # Only the children write vectors. The parent is not sealed while one of their replicas is blocked.
        faults.set_rule("pwrite", ".vectors")
        cluster.run_command("shards", "split", "--to", 2)
        faults.wait_for_match()
        cluster.kill_processes("node-0", "node-1", "node-2")
        fill_disk(faults)
        faults.start_process()
        wait_for_shortage(cluster, "the disk of node-2 is full")
        cluster.start_processes("node-0", "node-1")
        cluster.wait_for_state(
            lambda state: "it waits for disk space" in state["split"]["waiting_for"], "the copy waits"
        )
        cluster.client.delete_passage(ids.pop())
    cluster.run_command("shards", "split", "--to", 2, "--wait")
    assert_passage_ids(cluster, ids)


def test_deletes_shrink_the_vector_files_of_a_full_disk(start_cluster, sample_passages):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    texts = itertools.cycle(passage["text"] for passage in sample_passages)
    cluster.client.load_passages(
        [{"id": f"p{index}", "text": next(texts), "metadata": {"n": index % 10}} for index in range(10_000)]
    )
    (path,) = cluster.get_data_directory("node-0").rglob("*.vectors3")
    with DiskFaults(cluster, "node-0") as faults:
        initial_block_count = path.stat().st_blocks
        faults.set_rule("below-reserve", "a", errno.ENOSPC)  # Both the directory and the file have an "a".
        wait_for_shortage(cluster, "1 shards refuse writes")
        cluster.run_command("delete", "--filter", "n>0", "--confirm")
        cluster.run_command("erase", "--wait")
        wait_until(lambda: path.stat().st_blocks < initial_block_count / 3, "the vector file shrinks")
    assert cluster.client.count_passages() == 1000


def test_sync_deletes_on_a_full_disk(start_cluster, tmp_path):
    cluster = start_cluster(shards=2, replicas=1, nodes=1, gateways=1, controllers=1)
    directory = tmp_path / "contracts"
    directory.mkdir()
    for index in range(6):
        (directory / f"{index}.txt").write_text(f"Contract number {index}")
    cluster.run_command("load", "--documents", directory, "--sync")
    cluster.client.put_passage("plain", "Rent", {"n": 1})
    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("below-reserve", "database", errno.ENOSPC)
        wait_for_shortage(cluster, "2 shards refuse writes")
        wait_until(lambda: send_put(cluster).status == 429, "the primary knows that its disk is full")
        initial_count = cluster.client.count_passages()
        (directory / "0.txt").unlink()
        cluster.run_command("load", "--documents", directory, "--sync")
        assert cluster.client.count_passages() == initial_count - 1
        fill_disk(faults)
        mark = {
            "filter": {"n": 1},
            "set": {"document_load": ["a", "deleting-0"]},
            "dry_run": True,
        }
        wait_until(
            lambda: (
                b"too full to mark 1 passages" in cluster.client.send_request("POST", "/v1/update", mark).body
            ),
            "marks leave half of the reserve",
        )


def test_node_without_memory_refuses_puts_but_deletes(start_cluster, monkeypatch, tmp_path):
    def set_available_memory(size_kib):
        (tmp_path / "next").write_text(f"MemAvailable: {size_kib} kB\n")
        (tmp_path / "next").rename(tmp_path / "meminfo")

    preload_library(monkeypatch, Path(__file__).parents[1] / "search/fake_meminfo.c", tmp_path)
    monkeypatch.setenv("FAKE_MEMINFO_PATH", str(tmp_path / "meminfo"))
    set_available_memory(2**22)
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    ids = write_passages(cluster, "old")
    set_available_memory(0)
    wait_for_shortage(cluster, "of memory to take more writes")
    wait_until(lambda: send_put(cluster).status == 429, "a put is refused")
    cluster.client.delete_passage(ids.pop())
    set_available_memory(2**22)
    wait_until(lambda: send_put(cluster).status == 200, "a put succeeds")
    assert_passage_ids(cluster, ids | {"new"})


def test_update_starts_on_no_shard_while_one_is_full(start_cluster):
    cluster = start_cluster(shards=2, replicas=1, nodes=2, gateways=1, controllers=1)
    client = cluster.client
    client.load_passages([{"id": f"p{index}", "text": "Lease", "metadata": {"n": 1}} for index in range(20)])
    client.declare_field("state")
    with DiskFaults(cluster, "node-1") as faults:
        fill_disk(faults)
        wait_for_shortage(cluster, "1 shards refuse writes")
        wait_until(
            lambda: (
                client.send_request(
                    "POST", "/v1/update", {"filter": {"n": 1}, "set": {"n": 1}, "dry_run": True}
                ).status
                == 429
            ),
            "the primary knows that its disk is full",
        )
        for key in "abcdef":  # The key decides which shard is the anchor.
            body = {"filter": {"n": 1}, "set": {"state": "sealed"}}
            client.send_request("POST", "/v1/update", body, {"Idempotency-Key": key}).expect_error(429)
    assert client.count_passages({"state": "sealed"}) == 0

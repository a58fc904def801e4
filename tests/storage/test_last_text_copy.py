"""Neither a snapshot, a move nor the rewrite of a pack destroys the last intact copy of a text."""

import errno
import shutil
import signal

import pytest
from support.corpus import generate_passages
from support.database_files import flip_bit, get_current_manifest, get_database, list_live_tables, run_ldb
from support.disk_faults import DiskFaults
from support.erasure import delete_damaged_database
from support.waiting import wait_until


@pytest.fixture(scope="module")
def passages():
    """Enough for one pack."""
    return generate_passages(8500, seed=5)


def get_pack_path(cluster, name):
    return get_database(cluster, name) / "texts/0/000000.pack"


def load_shard(cluster, passages):
    """Returns the nodes of the only shard, the primary first."""
    cluster.client.load_passages(passages)
    replicas = cluster.wait_until_verified()["shards"][0]["replicas"]
    names = [replica["node"] for replica in sorted(replicas, key=lambda replica: not replica["primary"])]
    wait_until(lambda: all(get_pack_path(cluster, name).exists() for name in names), "the packs exist")
    return names


def wait_for_log_line(cluster, name, *texts):
    wait_until(lambda: any(text in cluster.read_current_log(name) for text in texts), f"{name} logs {texts}")


def write_and_trim_log(cluster, *names):
    def count_erasures(name):
        return cluster.read_log(name).count("erased the deleted passages")

    wait_until(
        lambda: cluster.client.send_request("DELETE", "/v1/passages/absent").status == 200, "a write succeeds"
    )
    initial_counts = {name: count_erasures(name) for name in names}
    cluster.run_command("erase")
    wait_until(
        lambda: all(count_erasures(name) > initial_counts[name] for name in names), "the logs are trimmed"
    )


def check_texts(cluster, passages):
    cluster.wait_until_verified()
    actual = {passage["id"]: passage["text"] for passage in cluster.client.list_passages()}
    assert actual == {passage["id"]: passage["text"] for passage in passages}


def get_node_state(state, name):
    return next(node for node in state["nodes"] if node["name"] == name)


def wait_for_move(cluster, source):
    """Returns the first state in which the only shard has left the dead node source."""
    return cluster.wait_for_state(
        lambda state: (
            state.get("active_controller")
            and not get_node_state(state, source)["alive"]
            and source not in {replica["node"] for replica in state["shards"][0]["replicas"]}
        ),
        f"the shard has left {source}",
    )


def test_snapshots_from_a_damaged_primary_lose_no_text(start_cluster, passages):
    cluster = start_cluster(shards=1)
    primary, second, first = load_shard(cluster, passages)
    flip_bit(get_pack_path(cluster, primary), 5000)
    cluster.kill_processes(first)
    write_and_trim_log(cluster, primary, second)
    cluster.kill_processes(second)
    cluster.start_processes(first)
    wait_for_log_line(cluster, first, "the snapshot ended")
    write_and_trim_log(cluster, primary, first)
    cluster.start_processes(second)
    wait_for_log_line(cluster, second, "the snapshot ended")
    check_texts(cluster, passages)


@pytest.mark.parametrize("has_read_errors", [False, True])
def test_moved_replica_hands_over_the_last_intact_copy(start_cluster, passages, has_read_errors):
    cluster = start_cluster(shards=1, nodes=4)
    *remaining_names, moved = load_shard(cluster, passages)
    with DiskFaults(cluster, moved) as faults:
        write_and_trim_log(cluster, moved, *remaining_names)
        cluster.kill_processes(moved)
        for name in remaining_names:
            flip_bit(get_pack_path(cluster, name), 8)
        cluster.run_command("nodes", "drain", moved)
        wait_for_move(cluster, moved)
        if has_read_errors:
            faults.set_rule("read", ".pack", errno.EIO)
        faults.start_process()
        if has_read_errors:
            wait_for_log_line(cluster, moved, "keeping the replica", "deleting the replica")
            assert "deleting the replica" not in cluster.read_log(moved)
    wait_until(lambda: not get_pack_path(cluster, moved).exists(), "the moved replica is deleted")
    check_texts(cluster, passages)


@pytest.mark.parametrize("is_controller_new", [False, True])
def test_dead_node_is_not_drained_while_it_has_the_last_intact_copy(
    start_cluster, passages, is_controller_new
):
    cluster = start_cluster(shards=1, nodes=4, controllers=1)
    *remaining_names, dead = load_shard(cluster, passages)
    (destination,) = set(cluster.list_names("node")) - {dead, *remaining_names}
    write_and_trim_log(cluster, dead, *remaining_names)
    cluster.kill_processes(dead)
    for name in remaining_names:
        flip_bit(get_pack_path(cluster, name), 8)
    cluster.run_command("nodes", "drain", dead)
    wait_for_move(cluster, dead)
    wait_for_log_line(cluster, destination, "await a copy")
    if is_controller_new:
        cluster.kill_processes("controller-0")
        cluster.start_processes("controller-0")
        wait_until(
            lambda: f"{dead} has sent no heartbeat" in cluster.read_current_log("controller-0"), "it is dead"
        )
    node = get_node_state(wait_for_move(cluster, dead), dead)
    assert node["replica_count"] == 1
    assert "may have the last copy" in node["blocked_reason"]
    assert "may have the last copy" in cluster.run_command("nodes", "remove", dead, check=False).stderr

    cluster.start_processes(dead)
    cluster.run_command("nodes", "drain", dead, "--wait")
    cluster.kill_processes(dead)
    check_texts(cluster, passages)


def test_dead_node_is_drained_once_the_other_replicas_have_intact_texts(start_cluster, passages):
    cluster = start_cluster(shards=1, nodes=4)
    *remaining_names, dead = load_shard(cluster, passages)
    write_and_trim_log(cluster, dead, *remaining_names)
    cluster.kill_processes(dead)
    cluster.run_command("nodes", "drain", dead, "--wait")
    cluster.run_command("nodes", "remove", dead)
    check_texts(cluster, passages)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_erasure_waits_until_read_errors_end(start_cluster, passages, is_restarted):
    cluster = start_cluster(shards=1, replicas=1, nodes=1)
    (name,) = load_shard(cluster, passages)
    with DiskFaults(cluster, name) as faults:
        content = get_pack_path(cluster, name).read_bytes()
        faults.set_rule("read", ".pack", errno.EIO)
        cluster.client.delete_passage(passages[0]["id"])
        if is_restarted:
            faults.restart_process()
        wait_until(lambda: "rewriting text packs" in cluster.run_command("erase").stdout, "the erasure waits")
        faults.wait_for_match()
        assert get_pack_path(cluster, name).read_bytes() == content
    cluster.run_command("erase", "--wait")
    assert get_pack_path(cluster, name).read_bytes() != content
    check_texts(cluster, passages[1:])
    assert "taking all replicas out" not in cluster.read_log(name)


def test_partial_handover_is_stored_despite_read_errors(start_cluster, passages):
    cluster = start_cluster(shards=1, gateways=1)
    with DiskFaults(cluster, "node-0") as faults:
        cluster.client.load_passages(passages[:4000])
        cluster.kill_processes("node-2")
        cluster.client.load_passages(passages[4000:])
        pack_path = get_pack_path(cluster, "node-0")
        wait_until(pack_path.exists, "the pack exists")
        write_and_trim_log(cluster, "node-0", "node-1")
        cluster.kill_processes("node-1")
        faults.set_rule("read", ".pack", errno.EIO)
        cluster.start_processes("node-2")
        wait_for_log_line(cluster, "node-2", "the snapshot ended")
        path = f"/v1/passages/{passages[0]['id']}"
        wait_until(lambda: cluster.client.send_request("GET", path).status == 200, "the shard serves")
        assert cluster.client.get_passage(passages[0]["id"])["text"] == passages[0]["text"]
        # After this, only the stored copy of the first text is intact.
        cluster.kill_processes("node-0", "node-2")
        for name in ("node-0", "node-2"):
            flip_bit(get_pack_path(cluster, name), 8)
    cluster.start_processes("node-0", "node-2")
    wait_until(lambda: not pack_path.with_suffix(".patch").exists(), "the patch is merged into the pack")
    flip_bit(get_pack_path(cluster, "node-1"), 8)
    cluster.start_processes("node-1")
    check_texts(cluster, passages)


def start_move_with_read_errors(cluster, faults, source):
    """Returns the destination, once it has a snapshot that lacks the texts of the pack."""
    (destination,) = set(cluster.list_names("node")) - {source}
    write_and_trim_log(cluster, source)
    faults.set_rule("read", ".pack", errno.EIO)
    cluster.run_command("nodes", "drain", source)
    wait_for_log_line(cluster, destination, "await a copy")
    cluster.wait_for_state(
        lambda state: any(
            replica["node"] == destination and replica["state"] in ("unverified", "verified")
            for replica in state["shards"][0]["replicas"]
        ),
        "the destination is in sync",
    )
    return destination


def test_move_takes_writes_and_ends_after_read_errors(start_cluster, passages):
    cluster = start_cluster(shards=1, replicas=1, nodes=2)
    (source,) = load_shard(cluster, passages)
    with DiskFaults(cluster, source) as faults:
        start_move_with_read_errors(cluster, faults, source)
        for passage in passages[-20:]:
            cluster.client.put_passage(passage["id"], passage["text"])
    cluster.run_command("nodes", "drain", source, "--wait")
    cluster.kill_processes(source)
    check_texts(cluster, passages)


@pytest.mark.parametrize(
    ("is_node_starting", "is_controller_new"), [(False, False), (True, False), (True, True)]
)
def test_drained_node_hosts_its_replica_until_the_handover_ends(
    start_cluster, passages, is_node_starting, is_controller_new
):
    def get_source(state):
        return next(node for node in state["nodes"] if node["name"] == source)

    cluster = start_cluster(shards=1, replicas=1, nodes=2)
    (source,) = load_shard(cluster, passages)
    with DiskFaults(cluster, source) as faults:
        start_move_with_read_errors(cluster, faults, source)
        faults.restart_process()  # The move ends, because it removes no searchable replica.
        wait_for_log_line(cluster, source, "keeping the replica")
        assert get_source(cluster.wait_for_state(get_source, "the state is known"))["replica_count"] == 1
        cluster.kill_processes(source)
        state = cluster.wait_for_state(lambda state: not get_source(state)["alive"], "the source is dead")
        assert get_source(state)["replica_count"] == 1
    if is_controller_new:
        cluster.kill_processes(*cluster.list_names("controller"))
        cluster.start_processes(*cluster.list_names("controller"))
        state = cluster.wait_for_state(
            lambda state: state.get("active_controller") and not get_source(state)["alive"],
            "a new controller finds the source dead",
        )
        assert get_source(state)["replica_count"] == 1
    cluster.start_processes(source)
    if not is_node_starting:
        wait_for_log_line(cluster, source, "opened with")
        cluster.wait_for_state(
            lambda state: (
                (get_source(state)["alive"] and get_source(state)["replica_count"] == 1)
                or "deleting the replica" in cluster.read_log(source)
            ),
            "the replica has been reported",
        )
    cluster.run_command("nodes", "drain", source, "--wait")
    cluster.kill_processes(source)
    assert "deleting the replica" in cluster.read_log(source)
    check_texts(cluster, passages)


@pytest.mark.parametrize("damaged_file", ["table", "manifest"])
def test_damaged_database_hands_over_the_last_intact_copy(start_cluster, passages, damaged_file):
    cluster = start_cluster(shards=1)
    *intact_names, damaged = load_shard(cluster, passages)
    write_and_trim_log(cluster, damaged, *intact_names)
    cluster.kill_processes(damaged)
    for name in intact_names:
        flip_bit(get_pack_path(cluster, name), 8)
    database = get_database(cluster, damaged)
    if damaged_file == "table":
        flip_bit(list_live_tables(database, "records")[0], 100)
    else:
        flip_bit(get_current_manifest(database), 10)
    cluster.start_processes(damaged)
    wait_for_log_line(cluster, damaged, "the snapshot ended")
    assert cluster.client.get_passage(passages[0]["id"])["text"] == passages[0]["text"]
    check_texts(cluster, passages)


def test_damaged_replica_in_a_kept_database_hands_over_the_last_intact_copy(start_cluster, passages):
    cluster = start_cluster(shards=1)
    *intact_names, damaged = load_shard(cluster, passages)
    write_and_trim_log(cluster, damaged, *intact_names)
    cluster.kill_processes(damaged, *intact_names, signal_number=signal.SIGTERM)
    for name in intact_names:
        flip_bit(get_pack_path(cluster, name), 8)
    # Unlike a damaged block, a missing row fails no compaction, so the database stays open.
    database = get_database(cluster, damaged)
    run_ldb(f"--db={database}", "--column_family=state", "delete", "0x" + (bytes(8) + b"s").hex())
    shutil.rmtree(database / "synced")  # ldb has replaced the files that these markers describe.
    cluster.start_processes(damaged)
    wait_for_log_line(cluster, damaged, "the replica stays closed")
    cluster.start_processes(*intact_names)
    wait_for_log_line(cluster, damaged, "the snapshot ended")
    assert "deleting the damaged replica" in cluster.read_current_log(damaged)
    assert cluster.client.get_passage(passages[0]["id"])["text"] == passages[0]["text"]
    check_texts(cluster, passages)


def test_damaged_database_hands_over_a_shard_that_moved_under_an_earlier_controller(start_cluster, passages):
    cluster = start_cluster(shards=1, nodes=4, controllers=1)
    *intact_names, damaged = load_shard(cluster, passages)
    write_and_trim_log(cluster, damaged, *intact_names)
    cluster.kill_processes(damaged)
    for name in intact_names:
        flip_bit(get_pack_path(cluster, name), 8)
    cluster.run_command("nodes", "drain", damaged)
    wait_for_move(cluster, damaged)
    cluster.kill_processes("controller-0")
    flip_bit(get_current_manifest(get_database(cluster, damaged)), 10)
    cluster.start_processes("controller-0", damaged)
    wait_for_log_line(cluster, damaged, "moving the corrupt database")
    delete_damaged_database(cluster)
    cluster.run_command("erase", "--wait")
    assert not list(cluster.get_data_directory(damaged).rglob("*.pack"))
    check_texts(cluster, passages)


def test_damaged_node_rejoins_a_restarted_survivor_and_hands_over_afterwards(start_cluster, passages):
    cluster = start_cluster(shards=1)
    lost, survivor, damaged = load_shard(cluster, passages)
    write_and_trim_log(cluster, lost, survivor, damaged)
    cluster.kill_processes(damaged)
    write_and_trim_log(cluster, lost, survivor)
    cluster.kill_processes(lost, survivor)
    flip_bit(get_pack_path(cluster, survivor), 8)
    flip_bit(get_current_manifest(get_database(cluster, damaged)), 10)
    cluster.start_processes(survivor, damaged)
    wait_for_log_line(cluster, damaged, "moving the corrupt database", "keeping the corrupt database")
    assert "keeping the corrupt database" not in cluster.read_log(damaged)

    cluster.kill_processes(damaged)  # The next process has to resume the handover.
    cluster.start_processes(damaged)
    wait_until(lambda: "last copy of a text" in cluster.run_command("erase").stdout, "the erasure waits")
    cluster.run_command("nodes", "remove", lost, "--lost")
    cluster.wait_for_full_answers()
    shutil.rmtree(cluster.get_data_directory(lost))
    cluster.start_processes(lost)
    delete_damaged_database(cluster)
    cluster.run_command("erase", "--wait")
    assert not get_database(cluster, damaged).with_suffix(".corrupt").exists()
    check_texts(cluster, passages)

"""A replica whose passages differ from the majority's is rebuilt. Without a majority, the shard waits."""

import shutil

import pytest
from support.database_files import flip_bit, get_database, list_live_tables, scan_state_rows
from support.recovery import run_unblock_command, simulate_snapshots
from support.waiting import wait_until


@pytest.fixture(autouse=True)
def keep_birth_times(monkeypatch, tmp_path):
    simulate_snapshots(monkeypatch, tmp_path)


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)


def install_differing_database(cluster, name, lagging_name=None):
    """Runs the cluster repeatedly from one backup of its directories, with another write each time, until two runs
    end in the same epoch and log position. Leaves it stopped, with the earlier run's database on the named node.
    Returns the text that the other nodes have. The node lagging_name misses the write.
    """
    directories = [cluster.get_data_directory(process) for process in cluster.list_names()]
    cluster.kill_processes(*cluster.list_names())
    for directory in directories:
        copy_directory(directory, f"{directory}.initial")
    database = get_database(cluster, name)
    databases_by_state = {}
    while True:
        cluster.start_all()
        cluster.wait_until_verified()
        text = f"The notice period is {len(databases_by_state)} days."
        if lagging_name:
            cluster.kill_processes(lagging_name)
        cluster.client.put_passage("notice", text)
        cluster.kill_processes(*(process for process in cluster.list_names() if process != lagging_name))
        state = scan_state_rows(database)[bytes(8) + b"s"]
        if state in databases_by_state:
            copy_directory(databases_by_state[state], database)
            break
        databases_by_state[state] = shutil.copytree(
            database, cluster.directory / f"run-{len(databases_by_state)}"
        )
        for directory in directories:
            copy_directory(f"{directory}.initial", directory)
    for copy in [*cluster.directory.glob("*.initial"), *databases_by_state.values()]:
        shutil.rmtree(copy)
    return text


def check_every_replica(cluster, expected_text):
    cluster.wait_until_verified()
    for _ in range(50):
        assert cluster.client.get_passage("notice")["text"] == expected_text
        assert [passage["text"] for passage in cluster.client.list_passages()] == [expected_text]
    for name in cluster.list_names("node"):
        assert "taking all replicas out" not in cluster.read_log(name)


def wait_for_dispute(cluster, *names):
    for name in names:
        wait_until(
            lambda name=name: "differ from those" in cluster.read_current_log(name), f"{name} has compared"
        )
    cluster.wait_for_state(
        lambda state: "different passages" in state["shards"][0].get("blocked_reason", ""), "the shard waits"
    )
    assert cluster.client.send_request("GET", "/v1/passages/notice").status == 503


def wait_for_rebuild(cluster, name):
    wait_until(
        lambda: cluster.read_current_log(name).count("opened with") > 1, f"{name} has reopened its replica"
    )
    assert "opened with applied_position=0" in cluster.read_current_log(name)


def test_outvoted_replica_is_rebuilt_and_kept_until_an_erasure(start_cluster):
    cluster = start_cluster(shards=1, gateways=1)
    text = install_differing_database(cluster, "node-0")
    cluster.start_processes(*cluster.list_names())
    wait_for_rebuild(cluster, "node-0")
    check_every_replica(cluster, text)
    quarantine = cluster.get_data_directory("node-0") / "database.differing"
    assert len(list(quarantine.glob("0-*/CURRENT"))) == 1
    cluster.run_command("erase", "--wait")
    assert not quarantine.exists()


def test_differing_pair_waits_for_the_third_replica(start_cluster):
    cluster = start_cluster(shards=1, gateways=1)
    text = install_differing_database(cluster, "node-2")
    cluster.start_processes(*(name for name in cluster.list_names() if name != "node-1"))
    wait_for_dispute(cluster, "node-0", "node-2")
    cluster.start_processes("node-1")
    wait_for_rebuild(cluster, "node-2")
    check_every_replica(cluster, text)


def test_two_differing_replicas_wait_for_the_operator(start_cluster):
    cluster = start_cluster(shards=1, replicas=2, nodes=2, gateways=1)
    text = install_differing_database(cluster, "node-1")
    cluster.start_processes(*cluster.list_names())
    wait_for_dispute(cluster, "node-0", "node-1")
    cluster.kill_processes("node-1")
    shutil.rmtree(get_database(cluster, "node-1"))
    cluster.start_processes("node-1")
    check_every_replica(cluster, text)


@pytest.mark.parametrize("is_disputed_first", [False, True])
def test_replica_that_catches_up_from_one_side_has_no_vote(start_cluster, is_disputed_first):
    def count_differences(name):
        return cluster.read_log(name).count("differ from those")

    def is_outvoted(name):
        return "until it is rebuilt" in cluster.read_log(name)

    cluster = start_cluster(shards=1, gateways=1)
    text = install_differing_database(cluster, "node-0", lagging_name="node-2")
    cluster.start_processes(*(name for name in cluster.list_names() if name != "node-2"))
    if is_disputed_first:
        wait_for_dispute(cluster, "node-0", "node-1")
    cluster.start_processes("node-2")
    names = ("node-0", "node-1")
    expected_count = count_differences("node-1") + 3
    wait_until(
        lambda: any(map(is_outvoted, names)) or count_differences("node-1") >= expected_count,
        "node-1 has compared repeatedly",
    )
    assert not any(map(is_outvoted, names))
    wait_for_dispute(cluster, *names)

    cluster.kill_processes("node-0", "node-2")
    for name in ("node-0", "node-2"):
        shutil.rmtree(get_database(cluster, name))
    cluster.wait_for_state(lambda state: sum(node["alive"] for node in state["nodes"]) == 1, "both are dead")
    cluster.run_command("nodes", "remove", "node-0", "node-2", "--lost")
    cluster.start_processes("node-0", "node-2")
    check_every_replica(cluster, text)


def test_copy_gains_no_vote_when_its_database_is_rebuilt(start_cluster):
    def count_differences():
        return cluster.read_log("node-0").count("differ from those")

    def is_outvoted():
        return "until it is rebuilt" in cluster.read_log("node-0")

    cluster = start_cluster(shards=1, gateways=1)
    install_differing_database(cluster, "node-0")
    shutil.rmtree(get_database(cluster, "node-2"))
    cluster.start_processes(*(name for name in cluster.list_names() if name != "node-0"))
    run_unblock_command(cluster, "node-0")
    cluster.wait_for_state(
        lambda state: state["shards"][0]["replicas"][2]["state"] == "verified", "node-2 has copied node-1"
    )
    cluster.kill_processes("node-2")
    cluster.start_processes("node-2")  # Writes the tables.
    wait_until(lambda: "opened with" in cluster.read_current_log("node-2"), "node-2 has opened its replica")
    cluster.kill_processes("node-2")
    cluster.start_processes("node-0")
    wait_for_dispute(cluster, "node-0", "node-1")

    # A snapshot does not read this table, so the shard is copied into the new database.
    flip_bit(list_live_tables(get_database(cluster, "node-2"), "ids")[0], -1)
    cluster.start_processes("node-2")
    wait_until(lambda: "differ from those" in cluster.read_current_log("node-2"), "node-2 has compared")
    assert "moving the corrupt database" in cluster.read_current_log("node-2")
    expected_count = count_differences() + 4
    wait_until(lambda: is_outvoted() or count_differences() >= expected_count, "node-0 has compared again")
    assert not is_outvoted()

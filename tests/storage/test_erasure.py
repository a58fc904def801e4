"""Deleted and replaced passages leave the files of every node. The unit tests look inside compressed files."""

import errno
import os
import secrets
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.corpus import generate_passages
from support.database_files import get_database, run_ldb
from support.disk_faults import DiskFaults
from support.erasure import delete_damaged_database, is_erasure_blocked
from support.proxy import TcpProxy
from support.recovery import set_argument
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

    delete_damaged_database(cluster)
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


def test_erases_an_uncommitted_repetition_that_reaches_a_replica_late(start_cluster):
    cluster = start_cluster(shards=1, gateways=2, controllers=1, etcd_members=1, insecure=True)
    replicas = cluster.wait_until_verified()["shards"][0]["replicas"]
    secondary = max(replica["node"] for replica in replicas if not replica["primary"])
    text = secrets.token_hex(16)
    is_entry_held, is_entry_released = threading.Event(), threading.Event()

    def put_passage():
        # Without an Idempotency-Key, the repetition is logged with its text, and then fails its condition.
        return cluster.get_client(1).send_request("PUT", "/v1/passages/a", {"text": text}, {"If-Match": "*"})

    def hold_entry(data):
        if text.encode() in data:
            is_entry_held.set()
            is_entry_released.wait(60)

    with TcpProxy(cluster.get_process(secondary)["address"]) as proxy, ThreadPoolExecutor() as executor:
        cluster.kill_processes(secondary)
        set_argument(cluster, secondary, "--advertise", proxy.address)
        cluster.start_processes(secondary)
        cluster.wait_until_verified()
        cluster.client.put_passage("a", "draft")
        put_passage().expect_json()
        cluster.client.delete_passage("a")
        cluster.pause_processes("controller-0")  # Prevents the secondary's eviction.
        proxy.on_request = hold_entry
        executor.submit(put_passage)
        wait_until(is_entry_held.is_set, "the primary has logged the repetition")
        cluster.kill_processes("gateway-1")
        path = "/v1/erasures/" + cluster.client.send_request("POST", "/v1/erasures").expect_json()["id"]

        def list_awaited_nodes():
            return [
                wait["node"] for wait in cluster.client.send_request("GET", path).expect_json()["waiting_for"]
            ]

        wait_until(lambda: secondary not in list_awaited_nodes(), "the secondary has finished a pass")
        is_entry_released.set()
        cluster.resume_processes("controller-0")
        wait_until(lambda: not list_awaited_nodes(), "the erasure is done")
        assert find_files(cluster, text) == []


@pytest.mark.parametrize("is_pass_finished", [False, True])
def test_erases_the_repeated_put_of_a_deleted_passage(start_cluster, is_pass_finished):
    cluster = start_cluster(shards=1, replicas=1, nodes=3)
    [replica] = cluster.wait_until_verified()["shards"][0]["replicas"]
    spare_node = max(set(cluster.list_names("node")) - {replica["node"]})
    text = secrets.token_hex(16)

    def put_passage():
        cluster.client.put_passage("a", text, headers={"Idempotency-Key": "a"})

    put_passage()
    cluster.client.delete_passage("a")
    cluster.kill_processes(spare_node)  # The erasure cannot end without this node.
    if not is_pass_finished:
        put_passage()
    path = "/v1/erasures/" + cluster.client.send_request("POST", "/v1/erasures").expect_json()["id"]

    def list_awaited_nodes():
        waits = cluster.client.send_request("GET", path).expect_json()["waiting_for"]
        return [wait["node"] for wait in waits]

    wait_until(lambda: list_awaited_nodes() == [spare_node], "the other nodes have finished their passes")
    assert find_files(cluster, text) == []
    if is_pass_finished:
        put_passage()
    cluster.start_processes(spare_node)
    wait_until(lambda: not list_awaited_nodes(), "the erasure is done")
    cluster.client.send_request("GET", "/v1/passages/a").expect_error(404)
    if paths := find_files(cluster, text):
        pytest.fail(f"{paths} hold the text of the deleted passage")


@pytest.mark.parametrize("kind", ["put", "cancellation", "delete", "bulk", "document"])
def test_repetition_after_an_erasure_stores_no_content(start_cluster, kind):
    cluster = start_cluster(shards=2, controllers=1, gateways=1)
    identifier, text, client = (secrets.token_hex(16) for _ in range(3))
    content = {"text": text, "metadata": {"client": client}}

    def send_write(headers):
        if kind == "bulk":
            lines = [{"id": f"{identifier}-{index}", **content} for index in range(200)]
            return cluster.client.send_bulk(lines, headers)
        if kind == "delete":
            return cluster.client.send_request("DELETE", f"/v1/passages/{identifier}", None, headers)
        if kind == "document":
            return cluster.client.send_request(
                "POST", "/v1/documents", {"id": identifier, **content}, headers
            )
        return cluster.client.send_request("PUT", f"/v1/passages/{identifier}", content, headers)

    cluster.client.load_passages([{"id": identifier, **content}, {"id": "other", **content}])
    headers = {"Idempotency-Key": "a"}
    first_reply = send_write(headers).expect_json()
    cluster.client.send_request("POST", "/v1/delete", {"filter": {"client": client}}).expect_json()
    cluster.run_command("erase", "--wait")
    if kind == "cancellation":
        headers["Cancel-Request"] = "true"
    assert send_write(headers).expect_json() == first_reply
    assert cluster.client.count_passages() == 0
    assert find_files(cluster, identifier, text, client) == []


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


def start_cluster_with_spare_node(start_cluster):
    """Returns the cluster and a secondary of its only shard."""
    cluster = start_cluster(shards=1, nodes=4)
    replicas = cluster.wait_until_verified()["shards"][0]["replicas"]
    return cluster, next(replica["node"] for replica in replicas if not replica["primary"])


def drain_blocked_node(cluster, name):
    """Afterwards, a removal or an erasure that does not wait for the blocked operation has had time to finish."""
    cluster.run_command("nodes", "drain", name)
    wait_until(lambda: "deleting the replica" in cluster.read_log(name), f"{name} closes its replica")
    time.sleep(4)


def test_removal_of_a_replica_waits_for_its_running_purge(start_cluster):
    cluster, name = start_cluster_with_spare_node(start_cluster)
    with DiskFaults(cluster, name) as faults:
        deleted = put_secret_passage(cluster)
        faults.set_rule("sync", ".slots3")
        cluster.client.delete_passage(deleted[0])
        cluster.run_command("erase")
        faults.wait_for_match()
        drain_blocked_node(cluster, name)
        assert list(get_database(cluster, name).glob("vectors/0/*"))
    cluster.run_command("erase", "--wait")
    assert not list(get_database(cluster, name).glob("vectors/0/*"))
    assert find_files(cluster, *deleted) == []


def test_erasure_waits_for_a_closing_replica(start_cluster):
    cluster, name = start_cluster_with_spare_node(start_cluster)
    with ThreadPoolExecutor() as pool, DiskFaults(cluster, name) as faults:
        faults.set_rule("sync", ".pack")
        cluster.client.load_passages(
            [passage | {"text": "clause"} for passage in generate_passages(8200, seed=1)]
        )
        faults.wait_for_match()
        deleted = put_secret_passage(cluster)
        cluster.client.delete_passage(deleted[0])
        erasure = pool.submit(cluster.run_command, "erase", "--wait")
        drain_blocked_node(cluster, name)
        assert not erasure.done()
    erasure.result()
    assert find_files(cluster, *deleted) == []


def test_node_reopens_after_a_failed_apply_that_an_erasure_awaits(start_cluster):
    cluster = start_cluster(shards=1, replicas=2, nodes=2)
    with ThreadPoolExecutor() as pool, DiskFaults(cluster, "node-1") as faults:
        cluster.run_command("erase", "--wait")
        faults.set_rule("sync", ".log")
        pool.submit(cluster.get_client(1).send_request, "PUT", "/v1/passages/a", {"text": "a write"})
        faults.wait_for_match()
        faults.set_rule("write", ".log")  # The entry is logged, so the next write applies it.
        faults.wait_for_match()
        cluster.run_command("erase")
        time.sleep(0.5)  # For the erasure's fence.
        faults.set_rule("write", ".log", errno.ENOSPC)
        wait_until(lambda: "taking all replicas out" in cluster.read_log("node-1"), "the apply has failed")
    wait_until(lambda: cluster.read_current_log("node-1").count("opened with") > 1, "node-1 has reopened")
    wait_until(
        lambda: cluster.client.send_request("PUT", "/v1/passages/b", {"text": "a later write"}).status == 200,
        "a write succeeds",
    )


def test_erasure_waits_for_disk_space(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1)
    deleted = put_secret_passage(cluster)
    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("space", "database", errno.ENOSPC)
        cluster.client.delete_passage(deleted[0])
        path = "/v1/erasures/" + cluster.client.send_request("POST", "/v1/erasures").expect_json()["id"]
        wait_until(
            lambda: b"too little disk space" in cluster.client.send_request("GET", path).body,
            "the erasure waits",
        )
    cluster.run_command("erase", "--wait")
    assert find_files(cluster, *deleted) == []
    assert "taking all replicas out" not in cluster.read_log("node-0")


def test_erasure_that_waits_for_disk_space_does_not_trim_the_log_again(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1)
    deleted = put_secret_passage(cluster)

    def count_attempts():
        return cluster.read_log("node-0").count("the erasure waits: too little disk space")

    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("space", "database", errno.ENOSPC)
        cluster.client.delete_passage(deleted[0])
        assert is_erasure_blocked(cluster, "too little disk space")
        later_id = secrets.token_hex(16)
        cluster.client.delete_passage(later_id)  # A full disk admits no put.
        attempt_count = count_attempts()
        wait_until(lambda: count_attempts() > attempt_count, "the erasure is retried", timeout_s=120)
        cluster.kill_processes("node-0")
    rows = run_ldb(f"--db={get_database(cluster, 'node-0')}", "--column_family=log", "scan")
    assert later_id.encode().hex().upper() in rows


def quarantine_linked_database(cluster, target, subdirectory="."):
    """Moves a directory of node-1's database to target, links it back and damages the database.

    Returns the path of the quarantined database.
    """
    cluster.kill_processes("node-1")
    database = get_database(cluster, "node-1")
    shutil.move(database / subdirectory, target)
    (database / subdirectory).symlink_to(target)
    (database / "CURRENT").unlink()
    cluster.start_processes("node-1")
    wait_until(database.with_suffix(".corrupt").exists, "the database is quarantined")
    cluster.wait_until_verified()
    return database.with_suffix(".corrupt")


@pytest.mark.parametrize("subdirectory", [".", "texts"])
def test_erasure_names_the_link_target_of_a_damaged_database_and_keeps_it(
    start_cluster, tmp_path, subdirectory
):
    cluster = start_cluster_with_packs(start_cluster)
    target = tmp_path / "target"
    quarantine_linked_database(cluster, target, subdirectory)
    assert is_erasure_blocked(cluster, f"delete its files in the link target {target}")
    delete_damaged_database(cluster)
    cluster.run_command("erase", "--wait")
    assert any(target.rglob("*.pack"))


def start_cluster_with_packs(start_cluster):
    cluster = start_cluster(shards=1)
    cluster.client.load_passages(generate_passages(9000, seed=5))
    wait_until(
        lambda: all(any(get_database(cluster, name).rglob("*.pack")) for name in cluster.list_names("node")),
        "every node has a pack",
    )
    return cluster


@pytest.mark.parametrize(
    "relative_path",
    [
        "database/texts/0/.000000.pack.Ab3xYz",
        "database/.000012.sst.Ab3xYz",
        "database/lost/000004.log",
        "database/.rsync-partial/000012.sst",
        "database/words/0/.000000000000.words.Xy12Ab",
    ],
)
def test_erasure_waits_for_a_foreign_file_and_keeps_it(start_cluster, relative_path):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1)
    path = cluster.get_data_directory("node-0") / relative_path
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("original")
    assert is_erasure_blocked(cluster, relative_path)
    assert path.read_text() == "original"
    path.unlink()
    cluster.run_command("erase", "--wait")


def test_erasure_names_a_foreign_file_whose_name_is_not_utf8(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1)
    create_files(cluster.get_data_directory("node-0"), os.fsdecode(b"database/texts/Vertr\xe4ge.txt"))
    assert is_erasure_blocked(cluster, "texts/Vertr")


def create_files(directory, *names):
    paths = [directory / name for name in names]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    return paths


@pytest.mark.parametrize("vector_path", [".", "vectors", "index/vectors"])
def test_erases_if_texts_and_vectors_share_a_directory(start_cluster, tmp_path, vector_path):
    cluster = start_cluster_with_packs(start_cluster)
    cluster.kill_processes("node-1")
    database = get_database(cluster, "node-1")
    for name, target in (("texts", tmp_path / "disk"), ("vectors", tmp_path / "disk" / vector_path)):
        shutil.copytree(database / name, target, dirs_exist_ok=True)
        shutil.rmtree(database / name)
        (database / name).symlink_to(target)
    cluster.start_processes("node-1")
    cluster.wait_until_verified()
    assert not is_erasure_blocked(cluster, "is not a file of")
    create_files(database, "texts/0/.000000.pack.Ab3xYz")
    assert is_erasure_blocked(cluster, ".000000.pack.Ab3xYz")


def create_foreign_files(target, outside_directory):
    """Creates the operator's files in target, and behind a link from there. Returns their paths."""
    outside_directory.mkdir()
    (target / "contracts").symlink_to(outside_directory)
    names = ("notes.txt", "backups/manifest.json", "2024/report.pdf", "0/notes.txt", "contracts/lease.txt")
    for name in names:
        (target / name).parent.mkdir(exist_ok=True)
        (target / name).write_text("original")
    return [target / name for name in names]


@pytest.mark.parametrize("subdirectory", ["texts", "vectors", "processes"])
def test_neither_start_nor_erasure_deletes_foreign_files_in_a_linked_subdirectory(
    start_cluster, tmp_path, subdirectory
):
    cluster = start_cluster(shards=1)
    put_secret_passage(cluster)
    cluster.wait_until_verified()
    cluster.kill_processes("node-1")
    database, target = get_database(cluster, "node-1"), tmp_path / "target"
    (database / subdirectory).mkdir(exist_ok=True)
    shutil.move(database / subdirectory, target)
    (database / subdirectory).symlink_to(target)
    foreign_paths = create_foreign_files(target, tmp_path / "contracts")
    cluster.start_processes("node-1")
    cluster.wait_until_verified()
    assert [path for path in foreign_paths if not path.exists()] == []

    cluster.kill_processes("node-1")
    (database / "CURRENT").unlink()
    cluster.start_processes("node-1")
    wait_until(database.with_suffix(".corrupt").exists, "the database is quarantined")
    cluster.wait_until_verified()
    assert is_erasure_blocked(cluster, "link target")
    delete_damaged_database(cluster)
    cluster.run_command("erase", "--wait")
    assert [path for path in foreign_paths if not path.exists()] == []
    assert [path.name for path in (tmp_path / "contracts").iterdir()] == ["lease.txt"]

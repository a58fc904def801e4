"""A node's reaction to foreign and unreadable files."""

import shutil
import signal
import subprocess

import pytest
from known_bugs.conditions import holds_within
from support.binary import BINARY
from support.database_files import get_current_manifest, get_database
from support.erasure import is_erasure_blocked
from support.waiting import wait_until

PACK_VERSION_COUNT = 8192


def write_passages(cluster, prefix, count, word="due"):
    cluster.client.load_passages(
        [{"id": f"{prefix}-{index}", "text": f"Rent {index} is {word}."} for index in range(count)]
    )


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 109: a pack is not tied to its history")
def test_pack_of_another_history_is_not_served(start_small_cluster, tmp_path):
    cluster = start_small_cluster()
    pack_path = get_database(cluster, "node-0") / "texts/0/000001.pack"
    directories = {name: cluster.get_data_directory(name) for name in cluster.list_names()}

    def write_second_pack(word):
        cluster.start_all()
        write_passages(cluster, "later", PACK_VERSION_COUNT, word)
        wait_until(pack_path.exists, "the second pack is written")
        cluster.stop_all()

    write_passages(cluster, "shared", PACK_VERSION_COUNT + 10)
    wait_until(pack_path.with_name("000000.pack").exists, "the first pack is written")
    cluster.stop_all()
    for name, directory in directories.items():
        shutil.copytree(directory, tmp_path / name)
    write_second_pack("waived")
    foreign_content = pack_path.read_bytes()
    for name, directory in directories.items():
        shutil.rmtree(directory)
        (tmp_path / name).rename(directory)
    write_second_pack("payable")
    pack_path.write_bytes(foreign_content)
    cluster.start_all()
    assert b"waived" not in cluster.client.send_request("GET", "/v1/passages/later-7").body


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 118: the node retries the read forever")
def test_database_with_an_unreadable_current_file_is_replaced(start_small_cluster, tmp_path):
    cluster = start_small_cluster(replicas=3, nodes=3)
    write_passages(cluster, "first", 10)
    quarantine_directory = cluster.get_data_directory("node-1") / "database.corrupt"
    cluster.kill_processes("node-1", signal_number=signal.SIGTERM)
    path, trace_path = get_database(cluster, "node-1") / "CURRENT", tmp_path / "trace"
    injection = ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO", "-P", path]
    start_command = [BINARY, "cluster", "start", "--directory", cluster.directory, "node-1"]
    with subprocess.Popen(["strace", "-f", "-qq", "-o", trace_path, *injection, *start_command]) as tracer:
        try:
            wait_until(lambda: trace_path.exists() and "EIO" in trace_path.read_text(), "a read has failed")
            # A node replaces a database with an unreadable manifest after about 8 s.
            assert holds_within(quarantine_directory.exists, 30)
        finally:
            tracer.kill()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 710: only an operator deletes the old files"
)
def test_erasure_ends_after_a_damaged_database_is_replaced(start_small_cluster):
    cluster = start_small_cluster(replicas=3, nodes=3)
    write_passages(cluster, "first", 10)
    cluster.kill_processes("node-1")
    get_current_manifest(get_database(cluster, "node-1")).unlink()
    cluster.start_processes("node-1")
    cluster.wait_until_verified()
    assert not is_erasure_blocked(cluster, "rm -r")

"""A node's reaction to foreign and unreadable files."""

import signal
import subprocess

import pytest
from known_bugs.conditions import holds_within
from support.binary import BINARY
from support.database_files import get_current_manifest, get_database
from support.erasure import is_erasure_blocked
from support.waiting import wait_until


def write_passages(cluster, prefix, count, word="due"):
    cluster.client.load_passages(
        [{"id": f"{prefix}-{index}", "text": f"Rent {index} is {word}."} for index in range(count)]
    )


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

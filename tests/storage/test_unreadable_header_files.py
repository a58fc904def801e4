"""A bad sector in RocksDB's CURRENT or IDENTITY replaces the database, and a fault of the whole disk does not."""

import contextlib
import signal
import subprocess

import pytest
from support.binary import BINARY
from support.database_files import get_database
from support.waiting import wait_until

# A node replaces its database after five.
FAILURE_COUNT = 7


@contextlib.contextmanager
def run_with_read_errors(cluster, name, paths):
    """Start the stopped node, whose reads of paths fail with EIO until the context ends."""
    options = [
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        "trace=read,pread64",
        "-e",
        "inject=read,pread64:error=EIO",
    ]
    options += [word for path in paths for word in ("-P", path)]
    start_command = [BINARY, "cluster", "start", "--directory", cluster.directory, name]
    with subprocess.Popen(["strace", *options, *start_command]) as tracer:
        try:
            yield
        finally:
            tracer.kill()


@pytest.mark.long
def test_only_a_bad_sector_replaces_the_database(start_cluster):
    cluster = start_cluster(shards=1, replicas=3, nodes=3, gateways=1, controllers=1)
    cluster.client.put_passage("lease", "The rent is due.")
    for name, file_name in (("node-1", "CURRENT"), ("node-2", "IDENTITY")):
        database = get_database(cluster, name)
        cluster.kill_processes(name, signal_number=signal.SIGTERM)
        with run_with_read_errors(cluster, name, [database / file_name]):
            wait_until(database.with_name("database.corrupt").exists, f"{name} replaces its database")
        cluster.wait_until_verified()

    database = get_database(cluster, "node-0")
    cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
    with run_with_read_errors(cluster, "node-0", [path for path in database.rglob("*") if path.is_file()]):
        wait_until(
            lambda: cluster.read_current_log("node-0").count("out of service") >= FAILURE_COUNT,
            "node-0 has retried",
        )
    cluster.wait_until_verified()
    assert not database.with_name("database.corrupt").exists()
    assert cluster.client.get_passage("lease")["text"] == "The rent is due."

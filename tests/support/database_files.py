"""Tells the files that a node's database uses from those that a kill has left behind.

A kill can leave a superseded manifest, log or table, or a new manifest, table or pack that nothing names yet.
Damage to those goes unnoticed, so a test that expects a reaction must not select them.
"""

import os
import re
import shutil
import struct
import subprocess
import tempfile

from .waiting import wait_until


def get_database(cluster, name):
    return cluster.get_data_directory(name) / "database"


def run_ldb(*arguments):
    return subprocess.check_output(["ldb", "--hex", *arguments], text=True)


def get_current_manifest(database):
    return database / (database / "CURRENT").read_text().strip()


def flip_bit(path, offset):
    """A negative offset counts from the end of the file."""
    with open(path, "r+b") as file:
        file.seek(offset % path.stat().st_size)
        value = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([value ^ 1]))


def list_live_tables(database, column_family=None):
    manifest = run_ldb("manifest_dump", f"--path={get_current_manifest(database)}")
    if column_family:
        manifest = manifest.partition(f'Column family "{column_family}"')[2].partition("Column family")[0]
    numbers = re.findall(r"^ (\d+):\d+\[", manifest, re.MULTILINE)
    return [database / f"{int(number):06}.sst" for number in numbers]


def list_synced_logs(database):
    """Return the logs that are synced beyond their middle, so that damage to either half loses synced bytes."""
    synced_sizes = {
        database / marker.stem: int.from_bytes(marker.read_bytes()[:8], "big")
        for marker in database.glob("synced/*.log.prefix")
    }
    return [path for path, synced_bytes in synced_sizes.items() if synced_bytes > path.stat().st_size // 2]


def scan_state_rows(database):
    """Return the values of the column family `state` by their keys, both as bytes."""
    # ldb reads a copy, so that it cannot change what the node recovers from.
    with tempfile.TemporaryDirectory() as copy:
        shutil.copytree(database, copy, dirs_exist_ok=True)
        output = run_ldb(f"--db={copy}", "--column_family=state", "scan")
    rows = re.findall(r"^0x(\w*) \S+ 0x(\w*)$", output, re.MULTILINE)
    return {bytes.fromhex(key): bytes.fromhex(value) for key, value in rows}


def list_registered_packs(database):
    keys = [struct.unpack(">QxQ", key) for key in scan_state_rows(database) if key[8:9] == b"p"]
    return [database / f"texts/{shard}/{index:06}.pack" for shard, index in keys]


LISTERS_BY_KIND = {
    "current": lambda database: [database / "CURRENT"],
    "manifest": lambda database: [get_current_manifest(database)],
    "table": list_live_tables,
    "log": list_synced_logs,
    "pack": list_registered_packs,
}


def find_used_file(cluster, name, kind):
    """Return the largest file of that kind that the stopped or paused node uses, or None."""
    return max(LISTERS_BY_KIND[kind](get_database(cluster, name)), key=os.path.getsize, default=None)


def kill_node_with_used_file(cluster, name, kind):
    """Kill the node as soon as it uses a file of that kind, and return the largest such file."""

    def pause_if_file_is_used():
        cluster.pause_processes(name)
        if (path := find_used_file(cluster, name, kind)) is None:
            cluster.resume_processes(name)
            # An idle node syncs nothing, and a restart that keeps the epoch adds no entry to its new log.
            cluster.client.put_passage("temporary", "This write leaves the corpus unchanged.")
            cluster.client.delete_passage("temporary")
        return path

    path = wait_until(pause_if_file_is_used, f"{name} uses a file of kind {kind!r}")
    cluster.kill_processes(name)
    return path

"""What an erasure waits for, or leaves."""

import ctypes
import subprocess

import pytest
from support.database_files import get_current_manifest, get_database
from support.erasure import is_erasure_blocked


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 710: only an operator deletes the old files"
)
def test_erasure_ends_after_a_damaged_database_is_replaced(start_small_cluster):
    cluster = start_small_cluster(replicas=3, nodes=3)
    cluster.client.put_passage("lease", "The rent is due.")
    cluster.kill_processes("node-1")
    get_current_manifest(get_database(cluster, "node-1")).unlink()
    cluster.start_processes("node-1")
    cluster.wait_until_verified()
    assert not is_erasure_blocked(cluster, "rm -r")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 314: the rows of deleted metadata stay")
def test_erasure_leaves_no_hash_of_a_deleted_id(start_small_cluster):
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_hash.restype, compute_hash.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    cluster, passage_id = start_small_cluster(), "DMS-48213"
    cluster.client.put_passage(passage_id, "Merger terms.", {"client": "globex"})
    cluster.client.delete_passage(passage_id)
    cluster.run_command("erase", "--wait")
    cluster.kill_processes("node-0")
    database_argument = f"--db={get_database(cluster, 'node-0')}"
    rows = subprocess.check_output(
        ["ldb", "--hex", database_argument, "--column_family=state", "scan"], text=True
    )
    assert f"{compute_hash(passage_id.encode(), len(passage_id)):016X}" not in rows

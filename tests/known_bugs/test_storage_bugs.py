"""A node's reaction to foreign and unreadable files."""

import pytest
from support.database_files import get_current_manifest, get_database
from support.erasure import is_erasure_blocked


def write_passages(cluster, prefix, count, word="due"):
    cluster.client.load_passages(
        [{"id": f"{prefix}-{index}", "text": f"Rent {index} is {word}."} for index in range(count)]
    )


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

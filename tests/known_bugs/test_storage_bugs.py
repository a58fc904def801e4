"""An erasure beside a damaged database."""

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

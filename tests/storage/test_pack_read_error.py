"""A failed read of a new pack is no damage."""

import errno

from support.database_files import get_database
from support.disk_faults import DiskFaults
from support.waiting import wait_until

VERSIONS_PER_PACK = 8192


def write_passages(cluster, prefix, count):
    cluster.client.load_passages(
        [{"id": f"{prefix}-{index}", "text": f"Rent {index}."} for index in range(count)]
    )


def test_read_error_of_a_new_pack_keeps_the_database(start_cluster):
    cluster = start_cluster(shards=1, replicas=3, nodes=3, gateways=1, controllers=1)
    quarantine_directory = cluster.get_data_directory("node-1") / "database.corrupt"
    with DiskFaults(cluster, "node-1") as faults:
        faults.set_rule("read", "000000.pack", errno.EIO, is_one_shot=True)
        write_passages(cluster, "first", VERSIONS_PER_PACK + 100)
        wait_until(lambda: not (cluster.directory / "node-1.faults/rule").is_symlink(), "a read has failed")
        # The node writes a later pack only after it has dealt with the error.
        write_passages(cluster, "second", VERSIONS_PER_PACK)
        pack_path = get_database(cluster, "node-1") / "texts/0/000001.pack"
        wait_until(lambda: quarantine_directory.exists() or pack_path.exists(), "the node has reacted")
    assert not quarantine_directory.exists()

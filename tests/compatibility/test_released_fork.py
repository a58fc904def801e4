"""Release 0.1.0 recorded no recovery, so no replica that it wrote is deleted before it has rejoined its shard."""

import shutil
import tarfile
from pathlib import Path

import pytest
from support.cluster import Cluster
from support.database_files import flip_bit, get_current_manifest
from support.erasure import is_erasure_blocked
from support.format1_model import write_format1_model
from support.waiting import wait_until
from write_fork_archive import BASE_PORT, FORKED_ID

# All tests use the archive's ports.
pytestmark = pytest.mark.xdist_group("released_fork")


@pytest.fixture
def cluster(tmp_path):
    with tarfile.open(Path(__file__).with_name("fork-0.1.0.tar.xz")) as archive:
        archive.extractall(tmp_path)
    model_path = write_format1_model(tmp_path / "model")
    for path in tmp_path.rglob("*.model"):
        shutil.copyfile(model_path, path)
    with Cluster(tmp_path / "cluster", BASE_PORT) as cluster:
        # It trims the logs, after which a forked replica looks like one that lags.
        cluster.run_command("erase", "--wait")
        yield cluster


@pytest.mark.parametrize("is_damaged", [False, True])
def test_replica_with_an_unrecorded_fork_is_retained(cluster, tmp_path, is_damaged):
    cluster.kill_processes("node-2")
    directory = cluster.get_data_directory("node-2")
    shutil.rmtree(directory)
    (tmp_path / "forked").rename(directory)
    if is_damaged:
        flip_bit(get_current_manifest(directory / "database"), 10)
    cluster.client.put_passage("new", "Written while the node is down.")
    cluster.start_processes("node-2")
    cluster.wait_until_verified()

    assert is_erasure_blocked(cluster, "may hold acknowledged writes")
    (retained,) = directory.glob("database.corrupt*")
    assert any(FORKED_ID.encode() in path.read_bytes() for path in retained.iterdir() if path.is_file())
    retained.rename(tmp_path / "retained")
    cluster.run_command("erase", "--wait")


def test_replicas_that_have_rejoined_are_no_longer_retained(cluster):
    marker = cluster.get_data_directory("node-2") / "database/unknown-history"
    assert marker.exists() and not any(cluster.directory.glob("node-*/database.corrupt*"))
    cluster.kill_processes("node-2")
    cluster.start_processes("node-2")
    wait_until(lambda: not marker.exists(), "the marker is removed")

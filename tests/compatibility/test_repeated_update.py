"""Documents of release 0.2.0 whose interrupted update by filter was repeated until it succeeded."""

import shutil
import tarfile
from pathlib import Path

import pytest
from support import binary
from support.cluster import Cluster
from support.format1_model import write_format1_model
from support.releases import PREVIOUS_BINARY, requires_released_binary
from write_repeated_update_archive import BASE_PORT, list_unreadable_documents

# Both tests use the archive's ports.
pytestmark = pytest.mark.xdist_group("repeated_update")


@pytest.fixture
def cluster_directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("repeated-update-0.2.0.tar.xz")) as archive:
        archive.extractall(tmp_path)
    model_path = write_format1_model(tmp_path / "model")
    for path in tmp_path.rglob("*.model"):
        shutil.copyfile(model_path, path)
    return tmp_path / "cluster"


def test_documents_that_the_release_read_whole_stay_readable(cluster_directory):
    with Cluster(cluster_directory, BASE_PORT) as cluster:
        assert list_unreadable_documents(cluster.client) == []


@pytest.fixture
def cluster_migrated_by_previous_release(cluster_directory, monkeypatch):
    with monkeypatch.context() as context:
        context.setattr(binary, "BINARY", PREVIOUS_BINARY)
        with Cluster(cluster_directory, BASE_PORT):
            pass
    with Cluster(cluster_directory, BASE_PORT) as cluster:
        cluster.run_command("cluster", "finalize-upgrade")
        assert {each["metadata"]["status"] for each in cluster.client.list_passages()} == {"signed"}
        yield cluster


@requires_released_binary
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 902: the marks that 0.3.0 has set stay")
def test_documents_are_readable_after_a_migration_by_the_previous_release(
    cluster_migrated_by_previous_release,
):
    assert list_unreadable_documents(cluster_migrated_by_previous_release.client) == []

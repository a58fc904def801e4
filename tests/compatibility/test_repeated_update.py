"""Documents of release 0.2.0 whose interrupted update by filter was repeated until it succeeded."""

import shutil
import tarfile
from pathlib import Path

import pytest
from support.cluster import Cluster
from support.format1_model import write_format1_model
from write_repeated_update_archive import BASE_PORT, list_unreadable_documents


@pytest.fixture
def upgraded_cluster(tmp_path):
    with tarfile.open(Path(__file__).with_name("repeated-update-0.2.0.tar.xz")) as archive:
        archive.extractall(tmp_path)
    model_path = write_format1_model(tmp_path / "model")
    for path in tmp_path.rglob("*.model"):
        shutil.copyfile(model_path, path)
    with Cluster(tmp_path / "cluster", BASE_PORT) as cluster:
        yield cluster


def test_documents_that_the_release_read_whole_stay_readable(upgraded_cluster):
    assert list_unreadable_documents(upgraded_cluster.client) == []

"""A document that an interrupted amendment of release 183e2a3 has left as a mixture of two versions."""

import tarfile
from pathlib import Path

import pytest
from support.format1_model import write_format1_model


@pytest.fixture
def restored_cluster(start_cluster, tmp_path):
    with tarfile.open(Path(__file__).with_name("mixture-183e2a3.tar.xz")) as archive:
        archive.extractall(tmp_path / "backup")
    write_format1_model(tmp_path / "backup/model.bin")
    cluster = start_cluster(shards=1)
    cluster.run_command("restore", tmp_path / "backup")
    if not all(cluster.client.count_passages({}, contains=[party]) for party in ("Seller", "Vendor")):
        raise RuntimeError("the backup lacks the passages of one version")
    return cluster


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Those releases recorded no document write, and puts of single passages leave the same rows",
)
def test_failed_amendment_of_a_release_is_not_read_as_the_document(restored_cluster):
    assert restored_cluster.client.send_request("GET", "/v1/document?id=lease&limit=1").status == 503

"""The text packs and vector files of release 0.2.0 are converted, also if the node is killed meanwhile."""

import shutil
import tarfile
from pathlib import Path

import pytest
from support import text_packs
from support.cluster import Cluster
from support.format1_model import write_format1_model
from support.metrics import read_node_metric
from support.waiting import wait_until
from write_file_archive import BASE_PORT, CLAUSES, PASSAGES

pytestmark = pytest.mark.xdist_group("legacy_files")


@pytest.fixture
def legacy_directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("files-0.2.0.tar.xz")) as archive:
        archive.extractall(tmp_path)
    model_path = write_format1_model(tmp_path / "model")
    for path in tmp_path.rglob("*.model"):
        shutil.copyfile(model_path, path)
    return tmp_path / "cluster"


def list_pack_formats(directory):
    return [text_packs.read_directory(path.read_bytes())[1] for path in sorted(directory.glob("*.pack"))]


def count_indexed_vectors(cluster, source):
    return read_node_metric(cluster, "node-0", f'driftless_indexed_vectors_total{{source="{source}"}}')


def check_passages(cluster):
    actual = {each["id"]: (each["text"], each["metadata"]) for each in cluster.client.list_passages()}
    assert actual == {each["id"]: (each["text"], each["metadata"]) for each in PASSAGES}


def test_packs_are_converted_after_an_interrupted_conversion(legacy_directory):
    directory = legacy_directory / "node-0/database/texts/0"
    assert list_pack_formats(directory) == [2, 2]
    legacy_pack = (directory / "000001.pack").read_bytes()
    with Cluster(legacy_directory, BASE_PORT) as cluster:
        check_passages(cluster)
        wait_until(lambda: list_pack_formats(directory) == [3, 3], "both packs are converted")
        check_passages(cluster)

        # What a kill leaves between the two packs, and during the training of another dictionary.
        cluster.kill_processes("node-0")
        (directory / "000001.pack").write_bytes(legacy_pack)
        for name in ("000001.pack.tmp", f"{'0' * 16}-1.dictionary", f"{'0' * 16}-2.dictionary.tmp"):
            (directory / name).write_bytes(b"incomplete")
        cluster.start_all()
        wait_until(lambda: list_pack_formats(directory) == [3, 3], "the second pack is converted again")
        check_passages(cluster)
        assert sorted(path.suffix for path in directory.iterdir()) == [".dictionary"] * 2 + [".pack"] * 2
        rows = [row for path in sorted(directory.glob("*.pack")) for row in text_packs.decode_rows(path)]
        assert all(each["text"].encode() in row for each, row in zip(PASSAGES, rows, strict=True))


@pytest.mark.parametrize("was_interrupted", [False, True])
def test_vectors_are_converted_and_not_embedded_again(legacy_directory, was_interrupted):
    directory = legacy_directory / "node-0/database/vectors/0"
    (data_path,) = directory.glob("*.vectors2")
    if was_interrupted:
        data_path.with_suffix(".vectors3").write_bytes(b"incomplete" * 1000)
        data_path.with_suffix(".slots3").write_bytes(bytes([0, 0, 0, 0, 0, 200, 0, 0, 1, 2, 3, 4]) * 20)
    with Cluster(legacy_directory, BASE_PORT) as cluster:
        assert sorted(path.suffix for path in directory.iterdir()) == [".slots3", ".vectors3"]
        assert cluster.client.search(CLAUSES[2], k=1)["hits"][0]["text"] == CLAUSES[2]
        assert count_indexed_vectors(cluster, "disk") == len(PASSAGES)
        assert count_indexed_vectors(cluster, "reembedded") == 0

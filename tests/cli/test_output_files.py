"""--output writes to what its path names."""

import os
import subprocess

import pytest
from support.binary import BINARY, run_driftless
from support.corpus import write_passages


@pytest.fixture
def embed_arguments(model_path, tmp_path):
    passage_path = write_passages(tmp_path / "input.jsonl", [{"id": "a", "text": "notice"}])
    return ["model", "embed", "--model", model_path, passage_path, "--output"]


@pytest.fixture
def expected_code(embedder):
    return embedder.format_vectors(embedder.embed_passages(["notice"]))


def test_writes_through_a_symlink_and_keeps_its_target_after_an_error(
    embed_arguments, expected_code, tmp_path
):
    link = tmp_path / "link"
    link.symlink_to("target")
    run_driftless(*embed_arguments, link)
    (tmp_path / "input.jsonl").write_text("broken")
    assert run_driftless(*embed_arguments, link, check=False).returncode != 0
    assert link.is_symlink() and link.read_bytes() == expected_code
    assert sorted(os.listdir(tmp_path)) == ["input.jsonl", "link", "target"]


def test_writes_into_a_fifo(embed_arguments, expected_code, tmp_path):
    fifo = tmp_path / "fifo"
    os.mkfifo(fifo)
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        run_driftless(*embed_arguments, fifo)
        assert fifo.is_fifo() and reader.read() == expected_code


def test_writes_only_the_model_to_standard_output_and_obeys_the_umask(tmp_path):
    run_driftless("model", "create", "--output", tmp_path / "model", umask=0o027)
    assert (tmp_path / "model").stat().st_mode & 0o777 == 0o640
    output = subprocess.check_output([BINARY, "model", "create", "--output", "-"], cwd=tmp_path)
    assert output == (tmp_path / "model").read_bytes()

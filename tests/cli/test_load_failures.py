"""`load` applies nothing of a damaged file, and names every file that it leaves out."""

import gzip
import json
import os
import threading

import pytest
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("load_failures")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.mark.parametrize("is_pipe", [False, True])
@pytest.mark.parametrize(
    "damage_content",
    [
        lambda content: content.replace(b"globex", b"globey", 1),
        lambda content: content[:-4],
        lambda content: content + b"{}",
    ],
    ids=["checksum", "truncated", "trailing_data"],
)
def test_damaged_gzip_file_changes_nothing(cluster, tmp_path, damage_content, is_pipe):
    cluster.client.declare_field("run")
    lines = [
        {"id": f"p{index}", "text": "Fee. " * 200, "client": "globex", "run": str(tmp_path)}
        for index in range(1500)
    ]
    content = gzip.compress(encode_json_lines(lines), compresslevel=0)
    for name, file_content, expected in (
        ("damaged", damage_content(content), (1, 0)),
        ("intact", content, (0, 1500)),
    ):
        path = tmp_path / name
        if is_pipe:
            os.mkfifo(path)
            threading.Thread(target=path.write_bytes, args=[file_content], daemon=True).start()
        else:
            path.write_bytes(file_content)
        result = cluster.run_command("load", path, check=False)
        assert (result.returncode, cluster.client.count_passages({"run": str(tmp_path)})) == expected


def test_file_with_a_late_nul_byte_changes_nothing(cluster, tmp_path):
    (tmp_path / "export.jsonl").write_bytes(b'{"id": "early", "text": "Rent."}' + b"\n" * 2**21 + b"\0")
    assert "NUL byte" in cluster.run_command("load", tmp_path / "export.jsonl", check=False).stderr
    assert cluster.client.get_passage("early") is None


def test_many_lines_that_the_gateway_rejects_do_not_stop_the_load(start_cluster):
    cluster = start_cluster(shards=64, nodes=1, replicas=1)
    cluster.client.declare_field("signed", "number")
    lines = [{"id": index, "text": "Rent.", "signed": "01/03/2024"} for index in range(101_000)]
    content = encode_json_lines([*lines, {"id": "valid", "text": "Rent."}]).decode()
    assert (
        "1 acknowledged, 101000 rejected"
        in cluster.run_command("load", "-", input=content, check=False).stdout
    )


@pytest.mark.parametrize(
    "fields",
    [{"space": "acme"}, {"shard": 1, "space": "acme"}, {"score": 5}, {"distance": 1, "score": "high"}],
    ids=str,
)
def test_line_that_only_resembles_a_reply_keeps_its_fields(cluster, fields):
    expected_metadata = {"kind": "export", "version": 3} | fields
    line = {"id": "export", "text": "Price.", "metadata": {"kind": "export"}, "version": 3} | fields
    cluster.run_command("load", "-", input=json.dumps(line))
    passage = cluster.client.get_passage("export")
    assert passage["metadata"] == expected_metadata
    (hit,) = cluster.client.search("price", filter={"kind": "export"}, rerank=True, collapse=True)["hits"]
    for reply in (passage, hit):
        cluster.run_command("load", "-", input=json.dumps(reply))
        assert cluster.client.get_passage("export")["metadata"] == expected_metadata


def test_every_skipped_file_and_linked_directory_is_named(cluster, tmp_path):
    for name in ("room/lease.txt", "room/a.pdf", "room/a.pdf.txt", "room/b.xlsx", "share/annex.txt"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(f"Text of {name}.")
    (tmp_path / "room/annexes").symlink_to("../share")
    output = cluster.run_command("load", "--documents", "room", cwd=tmp_path).stderr
    assert all(
        name in output
        for name in ("room/a.pdf, because its text", "room/b.xlsx", "room/annexes, a symbolic link")
    )
    cluster.run_command("load", "--documents", "room/annexes", cwd=tmp_path)
    assert cluster.client.get_passage("room/annexes/annex.txt#0") is not None


def test_file_name_that_is_not_utf8_is_named_as_the_cause(cluster, tmp_path):
    (tmp_path / "room").mkdir()
    (tmp_path / "room/m\udcfcller.txt").write_text("A contract with a Latin-1 name.")
    result = cluster.run_command("load", "--documents", "room", cwd=tmp_path, check=False)
    assert result.returncode == 1 and "id is not valid UTF-8" in result.stderr and "JSON" not in result.stderr


def test_unreadable_file_does_not_stop_the_later_ones(cluster, tmp_path):
    (tmp_path / "first.pdf").write_text("%PDF-1.4\n")
    (tmp_path / "second.txt").write_text("The second contract.")
    result = cluster.run_command("load", "--documents", "first.pdf", "second.txt", cwd=tmp_path, check=False)
    assert result.returncode == 1 and "first.pdf" in result.stderr
    assert cluster.client.get_passage("second.txt#0") is not None

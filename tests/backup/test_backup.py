"""`driftless backup` and `driftless restore`, and the export endpoints behind them."""

import gzip
import json
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from support.binary import get_model_space, run_driftless
from support.client import Client
from support.corpus import make_queries
from support.oracle import list_hits
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("backup")

AWKWARD_PASSAGES = [
    {"id": 'a "quoted"\n/id\u2028', "text": '\ufeff"line"\r\nbreak \\ \x00 \U0001f600', "metadata": {}},
    {"id": "007", "text": "typed metadata", "metadata": {"n": 1.5, "big": 2**62, "list": [1, "a", None]}},
    {"id": "x" * 512, "text": "word " * 13_000, "metadata": {"empty": ""}},
]


def make_large_passages(count):
    """Passages of 20 KB, so that a hundred of them fill a page."""
    return [{"id": f"large-{index}", "text": f"revision 0 {'clause ' * 3000}"} for index in range(count)]


def read_backup(directory):
    """Return the passages by ID, reading the files as documented."""
    manifest = json.loads((directory / "manifest.json").read_text())
    lines = [
        json.loads(line)
        for file in manifest["passage_files"]
        for line in gzip.decompress((directory / file["name"]).read_bytes()).split(b"\n")[:-1]
    ]
    assert len(lines) == manifest["line_count"]
    return {line["id"]: line for line in lines}


def fetch_page(client, cursor):
    response = client.send_request("GET", f"/v1/export/passages?shard=0&after={cursor}")
    assert response.status == 200, response.body
    return list(map(json.loads, response.body.splitlines())), response.headers["Driftless-Next-Cursor"]


@pytest.fixture(scope="module")
def source(start_module_cluster, sample_passages):
    cluster = start_module_cluster()
    cluster.client.load_passages(sample_passages + AWKWARD_PASSAGES)
    cluster.client.put_passage("edited", "first text")
    cluster.client.put_passage("edited", "second text")
    cluster.client.put_passage("deleted", "termination for convenience")
    cluster.client.delete_passage("deleted")
    return cluster


@pytest.fixture(scope="module")
def backup_directory(source, tmp_path_factory):
    directory = tmp_path_factory.mktemp("backup") / "new" / "directory"
    source.run_command("backup", directory)
    return directory


def check_same_answers(source, target, sample_passages):
    for query in [*make_queries(sample_passages, 30, seed=1), "termination for convenience", "second text"]:
        expected, actual = (cluster.client.search(query, k=50) for cluster in (source, target))
        assert not actual["partial"] and actual["space"] == expected["space"]
        assert list_hits(actual) == list_hits(expected), query


def test_backup_holds_the_live_passages_and_the_model(backup_directory, sample_passages, model_path):
    passages = read_backup(backup_directory)
    assert passages.keys() == {passage["id"] for passage in sample_passages + AWKWARD_PASSAGES} | {"edited"}
    assert passages["edited"]["text"] == "second text"
    assert (backup_directory / "model.bin").read_bytes() == model_path.read_bytes()
    assert all(path.stat().st_mode & 0o077 == 0 for path in [backup_directory, *backup_directory.iterdir()])


@pytest.mark.parametrize("shard_count", [1, pytest.param(7, marks=pytest.mark.smoke)])
def test_restore_into_another_shard_count_gives_the_same_answers(
    source, backup_directory, start_cluster, sample_passages, shard_count
):
    target = start_cluster(shards=shard_count, model=backup_directory / "model.bin")
    target.run_command("restore", backup_directory)
    check_same_answers(source, target, sample_passages)
    for passage in AWKWARD_PASSAGES:
        restored = target.client.get_passage(passage["id"])
        assert {field: restored[field] for field in passage} == passage


def test_restore_switches_an_empty_cluster_to_the_model_of_the_backup(
    source, backup_directory, start_cluster, sample_passages, model_path
):
    target = start_cluster(model=None)
    target.run_command("restore", backup_directory)
    assert target.client.get_cluster_state()["space"] == get_model_space(model_path)
    check_same_answers(source, target, sample_passages)


def test_restore_refuses_a_cluster_with_passages(backup_directory, start_cluster):
    target = start_cluster(model=None)
    space = target.client.get_cluster_state()["space"]
    target.client.put_passage("edited", "newer text")
    target.client.put_passage("other", "other text")
    for flags in ([], ["--merge"]):
        result = target.run_command("restore", backup_directory, *flags, check=False)
        assert result.returncode == 1 and "not empty" in result.stderr and "driftless load" in result.stderr
        assert target.client.get_passage("edited")["text"] == "newer text"
        assert target.client.count_passages() == 2
        assert target.client.get_cluster_state()["space"] == space

    target.run_command("load", "--date-order", "keep", *sorted(backup_directory.glob("passages-*.jsonl.gz")))
    assert target.client.get_passage("edited")["text"] == "second text"
    assert target.client.get_passage("other") is not None


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def edit_manifest(path, **fields):
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


DAMAGES = [
    ("passages-000000.jsonl.gz", flip_bit, "expected checksum"),
    ("passages-000000.jsonl.gz", lambda path: path.write_bytes(path.read_bytes()[:-1]), "bytes, found"),
    ("passages-000000.jsonl.gz", lambda path: path.unlink(), "cannot open"),
    ("model.bin", flip_bit, "expected checksum"),
    ("schema.json", flip_bit, "expected checksum"),
    ("manifest.json", lambda path: path.unlink(), "not a complete backup"),
    ("manifest.json", lambda path: path.write_text("[]"), "wrong type"),
    ("manifest.json", lambda path: edit_manifest(path, passage_files=[]), "checksum does not match"),
    ("manifest.json", lambda path: edit_manifest(path, format_version=5), "format_version is 5"),
]


def test_restore_of_a_damaged_backup_names_the_file_and_writes_nothing(
    backup_directory, start_cluster, tmp_path
):
    target = start_cluster(shards=1)
    for index, (name, damage_file, expected_message) in enumerate(DAMAGES):
        copy = shutil.copytree(backup_directory, tmp_path / str(index))
        damage_file(copy / name)
        result = target.run_command("restore", copy, check=False)
        assert result.returncode == 1 and name in result.stderr and expected_message in result.stderr
        shutil.rmtree(copy)
    assert fetch_page(target.client, 0) == ([], None)


def test_verification_needs_no_cluster(backup_directory):
    assert "verified" in run_driftless("restore", backup_directory, "--verify-only").stdout


def test_backup_does_not_overwrite_a_directory(source, backup_directory):
    manifest = (backup_directory / "manifest.json").read_bytes()
    result = source.run_command("backup", backup_directory, check=False)
    assert result.returncode == 1 and "not empty" in result.stderr
    assert (backup_directory / "manifest.json").read_bytes() == manifest


@pytest.mark.parametrize("command", ["backup", "restore"])
@pytest.mark.parametrize("url", ["example://bucket/nightly", "file:/nightly"])
def test_url_is_refused_and_creates_no_directory(source, tmp_path, command, url):
    result = source.run_command(command, url, check=False, cwd=tmp_path)
    assert result.returncode == 1 and f"{url} is a URL" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_restore_declares_the_fields_of_the_backup(start_cluster, tmp_path):
    source, target = start_cluster(shards=2), start_cluster(shards=3)
    source.run_command("schema", "set", "signed on", "--type", "date", "--format", "dmy", "--required")
    source.client.declare_field("fee", "number")
    source.client.put_passage("lease", "The rent.", {"signed on": "01/03/2024", "fee": "$1,200"})
    source.run_command("backup", tmp_path)
    target.run_command("restore", tmp_path)
    schemas = [cluster.client.send_request("GET", "/v1/schema").expect_json() for cluster in (source, target)]
    assert schemas[0] == schemas[1] and len(schemas[0]["fields"]) == 2
    assert target.client.count_passages({"signed on": {"gte": "2024-02-01"}, "fee": {"gt": 1000}}) == 1


def test_empty_cluster_has_a_restorable_backup(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    cluster.run_command("backup", tmp_path)
    assert read_backup(tmp_path) == {}
    cluster.run_command("restore", tmp_path)


@pytest.mark.parametrize(
    ("query", "expected_message"),
    [
        ("", "expected shard=N"),
        ("shard=4", "from 0 to 3"),
        ("shard=-1", "from 0 to 3"),
        ("shard=0&after=x", "after is"),
        ("shard=0&after=18446744073709551615", "after is"),
        ("shard=0&snapshot=old", "snapshot is"),
        ("shard=0&cursor=1", "unknown parameter"),
    ],
)
def test_export_rejects_a_bad_query(source, query, expected_message):
    response = source.client.send_request("GET", f"/v1/export/passages?{query}")
    assert expected_message in response.expect_error(400)


def test_export_skips_no_passage_that_is_edited_between_pages_of_different_replicas(start_cluster):
    cluster = start_cluster(shards=1)
    passages = make_large_passages(350)
    cluster.client.load_passages(passages, batch_size=50)
    lines, cursor = fetch_page(cluster.client, 0)
    exported_id, unexported_id, deleted_id = lines[0]["id"], passages[-1]["id"], passages[-2]["id"]
    for passage_id in (exported_id, unexported_id):
        cluster.client.put_passage(passage_id, "edited")
    cluster.client.delete_passage(deleted_id)

    for node in cluster.list_names("node"):
        assert cursor is not None
        cluster.kill_processes(node)
        page, cursor = fetch_page(cluster.client, cursor)
        lines += page
        cluster.start_processes(node)
        cluster.wait_until_verified()
    while cursor is not None:
        page, cursor = fetch_page(cluster.client, cursor)
        lines += page
    texts = {line["id"]: line["text"] for line in lines}
    assert texts.keys() == {passage["id"] for passage in passages} - {deleted_id}
    assert texts[exported_id] == texts[unexported_id] == "edited"


class Editor:
    """Rewrites or deletes its own IDs, one request at a time. history[id] lists the texts, None for a delete."""

    def __init__(self, url, passages, seed):
        self.history = {passage["id"]: [passage["text"]] for passage in passages}
        self.acknowledged_counts = dict.fromkeys(self.history, 1)
        self._url = url
        self._generator = random.Random(seed)

    def run_edits(self, stop_event):
        with closing(Client(self._url)) as client:
            while not stop_event.is_set():
                passage_id = self._generator.choice(list(self.history))
                texts = self.history[passage_id]
                # One delete at most, so that every state of an ID is distinct.
                if None not in texts and self._generator.random() < 0.2:
                    texts.append(None)
                    client.delete_passage(passage_id)
                else:
                    texts.append(f"revision {len(texts)} {'clause ' * 3000}")
                    client.put_passage(passage_id, texts[-1])
                self.acknowledged_counts[passage_id] = len(texts)


def test_backup_under_write_load_holds_every_earlier_write(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    passages = make_large_passages(1200)
    cluster.client.load_passages(passages, batch_size=50)
    editors = [Editor(cluster.urls[1], passages[index::4], index) for index in range(4)]

    def get_acknowledged_counts():
        return {key: count for editor in editors for key, count in dict(editor.acknowledged_counts).items()}

    stop_event = threading.Event()
    with ThreadPoolExecutor(len(editors)) as executor:
        futures = [executor.submit(editor.run_edits, stop_event) for editor in editors]
        try:
            wait_until(lambda: sum(get_acknowledged_counts().values()) > 1500, "300 edits are acknowledged")
            counts_at_start = get_acknowledged_counts()
            cluster.run_command("backup", tmp_path)
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    assert get_acknowledged_counts() != counts_at_start

    saved = read_backup(tmp_path)
    target = start_cluster(shards=3)
    target.run_command("restore", tmp_path)
    for editor in editors:
        for passage_id, texts in editor.history.items():
            saved_text = saved.get(passage_id, {}).get("text")
            assert texts.index(saved_text) >= counts_at_start[passage_id] - 1, passage_id
            assert (target.client.get_passage(passage_id) or {}).get("text") == saved_text, passage_id


def test_backup_succeeds_while_every_replica_of_a_shard_is_drifted(loaded_cluster, sample_passages, tmp_path):
    loaded_cluster.client.inject_fault(kind="weights", shard=1, magnitude=0.05, seed=1, stored_fraction=1)
    loaded_cluster.run_command("backup", tmp_path)
    texts = {passage_id: passage["text"] for passage_id, passage in read_backup(tmp_path).items()}
    assert texts == {passage["id"]: passage["text"] for passage in sample_passages}

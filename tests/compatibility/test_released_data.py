"""The cluster directories and backups that the released commits wrote open whole."""

import contextlib
import json
import shutil
import tarfile
from pathlib import Path

import pytest
from support.client import Client
from support.cluster import Cluster
from support.format1_model import write_format1_model
from support.oracle import compute_shard
from support.waiting import wait_until

# The cluster directories of one release use the same ports.
RELEASES = [
    pytest.param(commit, marks=pytest.mark.xdist_group(commit))
    for commit in ("41f7d39", "5c69bda", "183e2a3")
]
for_each_release = pytest.mark.parametrize("release", RELEASES)
for_releases_with_documents = pytest.mark.parametrize("release", RELEASES[1:])


@pytest.fixture
def released_directory(tmp_path, release):
    directory = tmp_path / "released"
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as archive:
        archive.extractall(directory)
    model_path = directory / "cluster/initial.model"
    if release == "41f7d39":
        write_format1_model(model_path)
    for path in {*directory.rglob("*.model"), directory / "backup/model.bin"} - {model_path}:
        shutil.copyfile(model_path, path)
    return directory


@pytest.fixture
def expected(released_directory):
    return json.loads((released_directory / "expected.json").read_text())


def create_client(cluster, secret):
    return Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})


def check_versions(client, expected):
    """A passage keeps its version, unless it has moved to its document's shard."""
    stored_passages = list(filter(None, expected["passages"].values()))
    last_version = max(passage["version"] for passage in stored_passages)
    for stored in stored_passages:
        passage = client.get_passage(stored["id"])
        assert passage["shard"] == compute_shard(stored["id"], 2)
        has_moved = passage["shard"] != stored["shard"]
        assert passage["version"] > last_version if has_moved else passage["version"] == stored["version"]


def check_contents(client, expected):
    def select_fields(passage):
        return passage and [passage.get(field) for field in ("id", "text", "metadata", "distance")]

    for passage_id, passage in expected["passages"].items():
        assert select_fields(client.get_passage(passage_id)) == select_fields(passage)
    for query, hits in expected["hits"].items():
        answer = client.search(query)
        assert (answer["partial"], answer["space"]) == (False, expected["space"])
        assert list(map(select_fields, answer["hits"])) == list(map(select_fields, hits))
    live_ids = {passage_id for passage_id, passage in expected["passages"].items() if passage}
    assert {hit["id"] for hit in client.search("agreement", k=1000)["hits"]} == live_ids


def check_keys(cluster, secrets):
    for client in (cluster.client, create_client(cluster, secrets["revoked"])):
        client.send_request("POST", "/v1/search", {"query": "edge case"}).expect_error(401)
    walled = create_client(cluster, secrets["walled"])
    wait_until(lambda: walled.send_request("POST", "/v1/count", {}).status != 503, "the wall is converted")
    hits = walled.search("edge case", k=100)["hits"]
    assert {hit["id"] for hit in hits} == {f"edge-{index}" for index in (2, *range(5, 14))}


@for_each_release
def test_a_released_cluster_opens_whole(released_directory, expected):
    with Cluster(released_directory / "cluster", expected["base_port"]) as cluster:
        client = create_client(cluster, expected["secrets"]["admin"])
        check_contents(client, expected)
        check_versions(client, expected)
        check_keys(cluster, expected["secrets"])
        incidents = client.send_request("GET", "/v1/incidents").expect_json()["incidents"]
        assert len(incidents) == expected["incident_count"] > 0

        # The migrated files take writes, open again, and supply the snapshot for an empty disk.
        client.put_passage("new", "Written after the upgrade")
        client.delete_passage("new")
        cluster.stop_all()
        shutil.rmtree(cluster.get_data_directory("node-2"))
        cluster.start_all()
        wait_until(lambda: not client.search("agreement")["partial"], "answers are full")
        check_contents(client, expected)
        check_versions(client, expected)
        check_keys(cluster, expected["secrets"])


@for_each_release
def test_a_released_passage_collapses_with_a_new_copy(released_directory, expected):
    with Cluster(released_directory / "cluster", expected["base_port"]) as cluster:
        client = create_client(cluster, expected["secrets"]["admin"])

        def count_copies():
            return {
                hit["text"]: hit["copy_count"]
                for hit in client.search("agreement", k=1000, collapse=True)["hits"]
            }

        expected_counts = {text: copy_count + 1 for text, copy_count in count_copies().items()}
        client.load_passages(
            [{"id": f"new-copy-{index}", "text": text} for index, text in enumerate(expected_counts)]
        )
        assert count_copies() == expected_counts


@for_each_release
def test_a_released_backup_restores_whole(released_directory, expected, start_cluster):
    cluster = start_cluster(shards=3, gateways=1)
    secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    cluster.run_command("restore", released_directory / "backup", "--revive-keys", "--api-key", secret)
    check_contents(create_client(cluster, secret), expected)


@for_releases_with_documents
@pytest.mark.parametrize("source", ["cluster", "backup"])
def test_released_documents_can_be_amended_and_deleted(released_directory, expected, start_cluster, source):
    secrets = expected["secrets"]
    with contextlib.ExitStack() as stack:
        if source == "cluster":
            cluster = stack.enter_context(Cluster(released_directory / "cluster", expected["base_port"]))
        else:
            cluster = start_cluster(shards=3, gateways=1)
            secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
            cluster.run_command(
                "restore", released_directory / "backup", "--revive-keys", "--api-key", secret
            )
            secrets = secrets | {"admin": secret}
        client = create_client(cluster, secrets["admin"])

        def list_texts(reader, search_filter=None):
            return {passage["id"]: passage["text"] for passage in reader.list_passages(search_filter)}

        other_texts = list_texts(client, {"client": {"none_of": ["Vandelay"]}})
        for path in ("plain.txt", "./dotted.txt"):
            (released_directory / path).write_text(f"Amendment of {path}")
        arguments = ["--documents", "plain.txt", "./dotted.txt", "--api-key", secrets["admin"]]
        for value in ("client=Vandelay", "executed=null", "group=null", "value=null"):  # The fields of walls.
            arguments += ["--metadata", value]
        stored_texts = list_texts(client)
        refusal = cluster.run_command("load", *arguments, cwd=released_directory, check=False)
        assert "--amend" in refusal.stderr and list_texts(client) == stored_texts
        cluster.run_command("load", *arguments, "--amend", cwd=released_directory)
        amended_texts = list_texts(client, {"client": "Vandelay"})
        assert sorted(amended_texts.values()) == ["Amendment of ./dotted.txt", "Amendment of plain.txt"]
        assert list_texts(client) == other_texts | amended_texts
        if source == "cluster":
            assert list_texts(create_client(cluster, secrets["conflicted"])) == other_texts

        client.send_request("POST", "/v1/documents", {"id": "lease#2", "delete": True}).expect_json()
        deleted_ids = other_texts.keys() - list_texts(client).keys()
        assert deleted_ids == {f"lease#2#{index}" for index in range(4)}


@for_releases_with_documents
def test_released_dates_match_conditions(released_directory, expected):
    with Cluster(released_directory / "cluster", expected["base_port"]) as cluster:
        client = create_client(cluster, expected["secrets"]["admin"])

        def list_dates(value):
            condition = {
                "any_of": value,
                "skip_unreadable": True,
            }  # The field also holds a year and an ambiguous date.
            return [
                passage["metadata"]["executed"] for passage in client.list_passages({"executed": condition})
            ]

        assert list_dates("2019-12-31") == ["2019-12-31"]
        assert list_dates("2024-03-05") == ["5 March 2024"]
        assert list_dates("2024-04-01") == ["2024-03-31T23:30:00-02:00"]
        assert list_dates("01/03/2024") == ["01/03/2024"]


@pytest.mark.parametrize("release", RELEASES[2:])
def test_a_restored_key_keeps_the_dates_that_its_release_showed(released_directory, expected, start_cluster):
    cluster = start_cluster(shards=1, gateways=1)
    cluster.run_command("restore", released_directory / "backup", "--revive-keys")
    passages = create_client(cluster, expected["secrets"]["dated"]).list_passages()
    assert [passage["id"] for passage in passages] == [f"dated-{index}" for index in (1, 2, 3, 4, 5, 7)]

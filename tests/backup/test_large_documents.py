"""A backup exports a changed document in bounded replies, however many passages have its ID."""

import itertools
import json

import pytest
from support.binary import run_driftless
from support.http_proxy import run_http_proxy

TEXT = "clause " * 3000


def make_passages(indexes):
    return [{"id": f"email#{index}", "text": f"{index} {TEXT}"} for index in indexes]


def run_backup_with_changes(cluster, directory, changes_by_path, **proxy_options):
    """Each request runs the next change of its path. Returns the paths of all requests."""
    paths = []

    def select_url(path):
        paths.append(path.partition("?")[0])
        if changes := changes_by_path.get(paths[-1]):
            changes.pop(0)()
        return cluster.urls[0]

    with run_http_proxy(select_url, **proxy_options) as url:
        run_driftless("backup", directory, "--concurrency", 1, "--url", url)
    return paths


def read_texts(cluster):
    return {passage["id"]: passage["text"] for passage in cluster.client.list_passages()}


def test_unchanged_passages_of_a_changed_document_are_saved_once(start_cluster, tmp_path):
    source, target = start_cluster(shards=2), start_cluster(shards=3)
    source.client.load_passages(make_passages(range(50)))

    def change_passages():
        source.client.put_passage("email#50", "New.")
        source.client.put_passage("email#1", "Edited.")
        source.client.delete_passage("email#2")

    changes = {"/v1/export/state": [lambda: None, lambda: None, change_passages]}
    run_backup_with_changes(source, tmp_path, changes)
    assert json.loads((tmp_path / "manifest.json").read_text())["line_count"] == 53
    target.run_command("restore", tmp_path)
    assert read_texts(target) == read_texts(source)


def test_many_new_passages_of_one_document_take_several_replies(start_cluster, tmp_path):
    source, target = start_cluster(shards=2), start_cluster(shards=3)
    source.client.load_passages(make_passages(range(5)) + [{"id": "agenda#0", "text": "Old."}])

    def add_passages():
        source.client.put_passage("agenda#0", "New.")
        source.client.load_passages(make_passages(range(5, 2000)))

    def change_exported_passages():
        source.client.put_passage("email#10", "Edited.")
        for index in (1, 11, 12):
            source.client.delete_passage(f"email#{index}")

    changes = {
        "/v1/export/state": [lambda: None, lambda: None, add_passages],
        "/v1/export/documents": [lambda: None, change_exported_passages],
    }
    assert run_backup_with_changes(source, tmp_path, changes).count("/v1/export/documents") > 1
    target.run_command("restore", tmp_path)
    assert read_texts(target) == read_texts(source)


def test_backup_ends_although_a_large_document_is_rewritten_before_every_reply(start_cluster, tmp_path):
    source = start_cluster(shards=2)
    source.client.load_passages(make_passages(range(1800)))
    revisions = itertools.count()

    def update_document():
        source.run_command("update", "--filter", "document=email", "--set", f"revision={next(revisions)}")

    changes = {
        "/v1/export/state": [lambda: None, lambda: None, update_document],
        "/v1/export/documents": [lambda: None, update_document, update_document],
    }
    assert run_backup_with_changes(source, tmp_path, changes).count("/v1/export/documents") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing retains a version between two replies")
def test_backup_ends_although_a_rewritten_document_exceeds_the_largest_reply(start_cluster, tmp_path):
    source = start_cluster(shards=1, replicas=1)
    # In a reply, each control character takes 7 bytes, and the document 36 MB.
    text = "rent " + "\x01" * 64_000
    revisions = itertools.count()

    def add_document():
        source.client.load_passages([{"id": f"email#{index}", "text": text} for index in range(80)], 25)

    def update_document():
        source.run_command("update", "--filter", "document=email", "--set", f"revision={next(revisions)}")

    def remove_max_bytes(body):
        """Scale the largest reply down from 512 to 32 MiB."""
        return body.replace(b'"max_bytes"', b'"unused"   ')

    changes = {
        "/v1/export/state": [lambda: None, lambda: None, add_document],
        "/v1/export/documents": [update_document] * 3,
    }
    run_backup_with_changes(source, tmp_path, changes, rewrite_body=remove_max_bytes)
    assert changes["/v1/export/documents"], "the backup ended only after the last update"


def test_size_limit_of_a_reply_counts_its_json_escapes(start_cluster):
    client = start_cluster(shards=1, replicas=1).client
    # The lines have 30 MB, and twice that as a JSON string.
    client.load_passages(
        [{"id": f"email#{index}", "text": "rent " + '"' * 60_000} for index in range(250)], 50
    )
    response = client.send_request(
        "POST", "/v1/export/documents", {"ids": ["email"], "exported_versions": [0]}
    )
    size_bytes = len(response.body)
    assert 32 << 20 <= size_bytes < 52 << 20
    assert response.expect_json()["exported_versions"]

"""The first sync after the upgrade cannot tell each change of a reader from a change through the API."""

import pytest

pytestmark = pytest.mark.xdist_group("rereading_bugs")


def sync_earlier_document(cluster, path, stored_text):
    """Stores the file's only passage as release 0.3.0 does, with stored_text. Returns the texts after a sync."""
    cluster.run_command("load", "--documents", path)
    (passage,) = cluster.client.list_passages({"document": str(path)})
    metadata = {name: value for name, value in passage["metadata"].items() if name != "document_content"}
    cluster.client.put_passage(passage["id"], stored_text, metadata)
    cluster.run_command("load", "--documents", path, "--sync")
    return [passage["text"] for passage in cluster.client.list_passages({"document": str(path)})]


def test_first_sync_keeps_a_put_that_changed_a_word(shared_cluster, tmp_path):
    (path := tmp_path / "lease.txt").write_text("The fee is $100 30 days later.")
    assert sync_earlier_document(shared_cluster, path, "The fee is due.") == ["The fee is due."]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 930: white space is not compared")
def test_first_sync_keeps_a_put_that_changed_only_white_space(shared_cluster, tmp_path):
    (path := tmp_path / "lease.txt").write_text("The fee is $100 30 days later.")
    amended_text = "The fee is $1003 0 days later."
    assert sync_earlier_document(shared_cluster, path, amended_text) == [amended_text]

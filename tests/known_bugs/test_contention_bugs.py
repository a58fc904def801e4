"""Many writes of one document at once."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.binary import REPOSITORY
from support.keys import connect
from support.preload import preload_library

CLIENT_COUNT = 60


def list_amendment_failures(cluster, document_ids):
    """Amend the documents concurrently, each with other metadata. Return the responses other than 200."""

    def amend_document(index):
        line = {"id": document_ids[index], "text": "Rent is due.", "metadata": {"revision": index}}
        return connect(cluster).send_request("POST", "/v1/documents", line)

    with ThreadPoolExecutor(len(document_ids)) as executor:
        responses = executor.map(amend_document, range(len(document_ids)))
        return [response for response in responses if response.status != 200]


@pytest.fixture
def slow_cluster(start_small_cluster, monkeypatch, tmp_path):
    """Its commits take as long as those of a document of 2 MB, however fast the machine is."""
    preload_library(monkeypatch, REPOSITORY / "tests/api/slow_sync.c", tmp_path)
    monkeypatch.setenv("SLOW_SYNC_PATH", str(tmp_path / "slow"))
    cluster = start_small_cluster()
    (tmp_path / "slow").touch()
    assert list_amendment_failures(cluster, [f"deed-{index}" for index in range(CLIENT_COUNT)]) == []
    yield cluster
    (tmp_path / "slow").unlink()


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 210: a queued write times out after 10 s")
def test_each_of_many_amendments_of_one_document_applies(slow_cluster):
    messages = [
        each.expect_error(503) for each in list_amendment_failures(slow_cluster, ["lease"] * CLIENT_COUNT)
    ]
    assert [message for message in messages if "has reserved a document" in message] == []

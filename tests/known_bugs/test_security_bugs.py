"""Gaps in the audit log, in erasures and in the trust of certificates."""

import contextlib
import shutil

import pytest
from support.client import Client
from support.database_files import get_database
from support.disk_faults import DiskFaults
from support.erasure import is_erasure_blocked
from support.keys import connect, create_admin_key
from support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 314: a foreign word file is ignored")
def test_erasure_awaits_or_deletes_a_copy_of_a_word_file(start_small_cluster, sample_passages):
    cluster = start_small_cluster()
    cluster.client.load_passages([{"id": "secret", "text": "Qzvorlathenmurk admits it."}, *sample_passages])
    path = get_database(cluster, "node-0") / "words/0/000000000000.words"
    # The file omits the prefix that a term shares with the previous one.
    wait_until(lambda: path.exists() and b"lathenmurk" in path.read_bytes(), "the word is indexed")
    copy_path = shutil.copy(
        path, path.with_name(f".{path.name}.Xy12Ab")
    )  # As an interrupted rsync leaves it.
    cluster.client.delete_passage("secret")
    assert is_erasure_blocked(cluster, copy_path.name) or not copy_path.exists()


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 319: a search's audit line is not synced")
def test_search_is_not_answered_before_its_audit_line_is_durable(start_small_cluster):
    cluster = start_small_cluster()
    with DiskFaults(cluster, "gateway-0") as faults:
        secret = create_admin_key(cluster.client, "root")
        connect(cluster, secret).put_passage("lease", "The rent is due.")
        faults.set_rule("sync", ".jsonl")
        client = Client(cluster.urls[0], 5, {"Authorization": f"Bearer {secret}"})
        with contextlib.suppress(TimeoutError):
            assert client.send_request("POST", "/v1/search", {"query": "rent"}).status != 200

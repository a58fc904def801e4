"""A node's reaction to foreign and unreadable files."""

import errno
import shutil
import signal

import pytest
from support.database_files import get_current_manifest, get_database
from support.disk_faults import DiskFaults
from support.erasure import is_erasure_blocked
from support.waiting import wait_until

VERSIONS_PER_FILE = 8192


def write_passages(cluster, prefix, count, word="due"):
    cluster.client.load_passages(
        [{"id": f"{prefix}-{index}", "text": f"Rent {index} is {word}."} for index in range(count)]
    )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 109: only samples of a word file are checked"
)
def test_word_file_of_another_history_changes_no_count(start_small_cluster, tmp_path):
    cluster = start_small_cluster()
    shared_count, later_count = 7400, 1000  # Only the last of the file's eight samples is a later passage.
    path = get_database(cluster, "node-0") / "words/0/000000000000.words"
    directories = {name: cluster.get_data_directory(name) for name in cluster.list_names()}

    def write_later_passages(word):
        cluster.start_all()
        write_passages(cluster, "later", later_count, word)
        wait_until(lambda: path.exists() and word[3:].encode() in path.read_bytes(), "the word is indexed")

    write_passages(cluster, "shared", shared_count)
    cluster.stop_all()
    for name, directory in directories.items():
        shutil.copytree(directory, tmp_path / name)
    write_later_passages("qzwaived")
    cluster.stop_all()
    foreign_content = path.read_bytes()
    for name, directory in directories.items():
        shutil.rmtree(directory)
        (tmp_path / name).rename(directory)
    write_later_passages("qzpayable")
    cluster.client.delete_passage(f"later-{VERSIONS_PER_FILE - shared_count - 2}")  # The last sample.
    cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
    path.write_bytes(foreign_content)
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    assert cluster.client.count_passages(contains=["qzpayable"]) == later_count - 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 118: one EIO counts as corruption")
def test_read_error_of_a_new_pack_keeps_the_database(start_small_cluster):
    cluster = start_small_cluster(replicas=3, nodes=3)
    quarantine_directory = cluster.get_data_directory("node-1") / "database.corrupt"
    with DiskFaults(cluster, "node-1") as faults:
        faults.set_rule("read", "000000.pack", errno.EIO, is_one_shot=True)
        write_passages(cluster, "first", VERSIONS_PER_FILE + 100)
        wait_until(lambda: not (cluster.directory / "node-1.faults/rule").is_symlink(), "a read has failed")
        # The node writes a later pack only after it has dealt with the error.
        write_passages(cluster, "second", VERSIONS_PER_FILE)
        pack_path = get_database(cluster, "node-1") / "texts/0/000001.pack"
        wait_until(lambda: quarantine_directory.exists() or pack_path.exists(), "the node has reacted")
    assert not quarantine_directory.exists()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 710: only an operator deletes the old files"
)
def test_erasure_ends_after_a_damaged_database_is_replaced(start_small_cluster):
    cluster = start_small_cluster(replicas=3, nodes=3)
    write_passages(cluster, "first", 10)
    cluster.kill_processes("node-1")
    get_current_manifest(get_database(cluster, "node-1")).unlink()
    cluster.start_processes("node-1")
    cluster.wait_until_verified()
    assert not is_erasure_blocked(cluster, "rm -r")

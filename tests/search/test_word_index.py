"""The word index saves reading texts, is erased with them, and its loss or damage changes no answer."""

import errno
import shutil

import pytest
from support.database_files import flip_bit, get_database
from support.disk_faults import DiskFaults
from support.metrics import read_node_metric
from support.phrases import count_text_reads, wait_for_word_index
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("word_index")

PASSAGE_COUNT = 10_000
EXPECTED_COUNTS = {
    "PO4471902": 1,
    "as is": PASSAGE_COUNT // 10,
    "is as": 0,
    "409A": PASSAGE_COUNT,
    "PO447": 0,
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(shards=1, replicas=1)
    cluster.client.load_passages(
        [
            {
                "id": f"order-{index // 50}#{index % 50}",
                "text": f"Order PO{4470000 + index} is sold as {'agreed' if index % 10 else 'is'} under Section 409A.",
            }
            for index in range(PASSAGE_COUNT)
        ]
    )
    return cluster


def check_counts(cluster):
    """Return the number of texts that the counts have read."""
    previous_read_count = count_text_reads(cluster)
    assert {
        phrase: cluster.client.count_passages(contains=[phrase]) for phrase in EXPECTED_COUNTS
    } == EXPECTED_COUNTS
    return count_text_reads(cluster) - previous_read_count


def wait_for_indexed_counts(cluster):
    # The pairs of a segment with under 32 passages are not indexed.
    wait_until(lambda: check_counts(cluster) < 64, "the word index decides the counts")


def list_word_files(cluster):
    return sorted(get_database(cluster, "node-0").glob("words/0/*.words"))


def restart_node(cluster, change_files):
    cluster.kill_processes("node-0")
    change_files()
    cluster.start_processes("node-0")
    cluster.wait_for_full_answers()


def test_numbers_and_pairs_of_common_words_are_found_without_their_texts(cluster):
    wait_for_indexed_counts(cluster)
    hits = cluster.client.search("order", contains=["PO4471902"])["hits"]
    assert [hit["id"] for hit in hits] == ["order-38#2"]


def test_search_on_several_nodes_reads_only_the_nearest_candidates(start_cluster, sample_passages):
    cluster = start_cluster(shards=4, nodes=4, replicas=1)
    texts = [f"{passage['text'][:200]} Sold as agreed." for passage in sample_passages]
    cluster.client.load_passages(
        [
            {"id": str(index), "text": f"{texts[index % len(texts)]} Lot {index}."}
            for index in range(PASSAGE_COUNT)
        ]
    )
    wait_for_word_index(cluster)
    previous_read_count = count_text_reads(cluster)
    hits = cluster.client.search("notice of termination", k=50, contains=["sold as agreed"])["hits"]
    assert hits == cluster.client.search("notice of termination", k=50)["hits"]
    assert count_text_reads(cluster) - previous_read_count < PASSAGE_COUNT // 5


def test_restart_keeps_the_files(cluster):
    wait_for_indexed_counts(cluster)
    restart_node(cluster, lambda: None)
    wait_for_indexed_counts(cluster)
    assert read_node_metric(cluster, "node-0", "driftless_word_index_passages_total") < 2000


def test_missing_index_is_built_from_the_texts(cluster):
    wait_for_indexed_counts(cluster)
    restart_node(cluster, lambda: shutil.rmtree(get_database(cluster, "node-0") / "words"))
    wait_for_indexed_counts(cluster)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_damage_under_a_running_node_is_repaired_and_changes_no_count(cluster, is_truncated):
    wait_for_indexed_counts(cluster)
    path = list_word_files(cluster)[0]
    content = path.read_bytes()
    if is_truncated:
        path.write_bytes(content[:100])
    else:
        flip_bit(path, content.index(b"409a"))
    assert check_counts(cluster) > 8000
    wait_for_indexed_counts(cluster)
    assert path.read_bytes() == content


def test_erasure_removes_a_deleted_word_from_the_index(cluster):
    secret = b"zqxjkvwsecretword"
    cluster.client.put_passage("secret", secret.decode())
    cluster.client.load_passages([{"id": f"filler-{index}", "text": "Rent."} for index in range(1500)])

    def is_secret_indexed():
        try:
            return any(secret in path.read_bytes() for path in list_word_files(cluster))
        except FileNotFoundError:
            return None  # A merge has replaced the file.

    wait_until(is_secret_indexed, "a file of the word index has the word")
    cluster.client.delete_passage("secret")
    assert cluster.client.count_passages(contains=[secret.decode()]) == 0
    cluster.run_command("erase", "--wait")
    assert is_secret_indexed() is False
    wait_for_indexed_counts(cluster)


def test_index_is_stored_on_a_disk_that_has_only_its_reserve(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1)
    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("reserve", "database", errno.ENOSPC)
        cluster.client.load_passages(
            [{"id": f"p{index}", "text": f"Order {index}."} for index in range(1100)]
        )
        faults.wait_for_match()
        wait_until(
            lambda: list(get_database(cluster, "node-0").glob("words/0/*.words")), "a segment is stored"
        )

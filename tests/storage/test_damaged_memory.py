"""A flipped bit in a node's index may fail a request, but changes no count or hit, and is repaired."""

import re
from pathlib import Path

import pytest
from support.waiting import wait_until

PASSAGES = [
    {"id": "lease-first", "text": "The tenant pays the rent monthly."},
    {"id": "lease-second", "text": "The landlord repairs the roof."},
]
# Sanitizers reserve terabytes of shadow memory.
MAX_MAPPING_BYTES = 1 << 30


def flip_memory_bit(cluster, name, content):
    """Flips a bit in the first byte of each occurrence of content in the process's writable memory.
    It skips those in quotes, which are the stored JSON.
    """
    directory = Path(f"/proc/{cluster.get_process(name)['pid']}")
    flip_count = 0
    cluster.pause_processes(name)
    with open(directory / "mem", "r+b", buffering=0) as memory:
        for bounds in re.findall(r"^(\w+)-(\w+) rw-p", (directory / "maps").read_text(), re.MULTILINE):
            begin, end = (int(bound, 16) for bound in bounds)
            if end - begin > MAX_MAPPING_BYTES:
                continue
            memory.seek(begin)
            for match in re.finditer(b'(?<!")' + re.escape(content), memory.read(end - begin)):
                memory.seek(begin + match.start())
                flip_count += memory.write(bytes([content[0] ^ 1]))
    cluster.resume_processes(name)
    if flip_count == 0:
        raise LookupError(f"the memory of {name} does not contain {content}")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1)
    cluster.client.load_passages(PASSAGES)
    return cluster


def flip_id_bit(cluster):
    flip_memory_bit(cluster, "node-0", b"lease-firstlease-second")  # Only the index stores adjacent IDs.


def test_search_returns_no_changed_id(cluster):
    flip_id_bit(cluster)
    response = cluster.client.send_request("POST", "/v1/search", {"query": "rent", "allow_partial": False})
    if response.status != 503:
        assert {hit["id"] for hit in response.expect_json()["hits"]} == {"lease-first", "lease-second"}


def test_list_omits_no_passage_whose_id_has_changed(cluster):
    def check_first_page():
        response = cluster.client.send_request("POST", "/v1/list", {"limit": 1})
        assert response.status == 503 or response.expect_json()["passages"][0]["id"] == "lease-first"
        return response.status == 200

    flip_id_bit(cluster)
    wait_until(check_first_page, "the node has reloaded its index")


def flip_metadata_bit(cluster):
    cluster.client.put_passage("lease-third", "The tenant insures the building.", {"client": "hollingsworth"})
    flip_memory_bit(cluster, "node-0", b"hollingsworth")


def test_count_omits_no_passage_whose_metadata_has_changed(cluster):
    flip_metadata_bit(cluster)
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"client": "hollingsworth"}})
    assert response.status == 503 or response.expect_json()["count"] == 1


def test_search_finds_a_passage_again_once_a_check_has_found_its_changed_metadata(cluster):
    def is_found():
        body = {"query": "tenant", "filter": {"client": "hollingsworth"}}
        response = cluster.client.send_request("POST", "/v1/search", body)
        hits = response.expect_json()["hits"] if response.status != 503 else []
        assert [(hit["id"], hit["metadata"]) for hit in hits] in ([], [("lease-third", body["filter"])])
        return hits

    flip_metadata_bit(cluster)
    is_found()
    # A count runs the check at once, whereas a search leaves it to the scrub.
    cluster.client.send_request("POST", "/v1/count", {"filter": {"client": "hollingsworth"}})
    wait_until(is_found, "the index is repaired")

"""The pages of a long document belong to one version, whatever is written between them."""

import itertools

import pytest
from driftless import Client, UnavailableError
from support.binary import run_driftless
from support.documents import make_clauses, make_document, write_documents
from support.http_proxy import run_http_proxy

pytestmark = pytest.mark.xdist_group("document_pages")
PASSAGE_COUNT = 1200


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


def run_amending_proxy(cluster, document_id, parties):
    """Writes the document with the first of parties, and with the next before each later page."""
    parties = iter(parties)

    def amend_document():
        for party in itertools.islice(parties, 1):
            write_documents(cluster, make_document(document_id, make_clauses(PASSAGE_COUNT, party)))

    def select_url(path):
        if "start=0" not in path:
            amend_document()
        return cluster.urls[0]

    amend_document()
    return run_http_proxy(select_url)


def test_document_command_fails_instead_of_printing_two_versions(cluster):
    with run_amending_proxy(cluster, "command", ["Seller", "Vendor"]) as url:
        result = run_driftless("document", "command", "--url", url, check=False)
    assert "Seller" in result.stdout and "Vendor" not in result.stdout
    assert result.returncode == 1 and "changed during the read" in result.stderr


@pytest.mark.usefixtures("both_clients")
def test_python_client_reads_a_changed_document_again(cluster):
    with run_amending_proxy(cluster, "once", ["Seller", "Vendor"]) as url, Client(url) as client:
        assert [each.text for each in client.get_document("once")] == make_clauses(PASSAGE_COUNT, "Vendor")


@pytest.mark.usefixtures("both_clients")
def test_python_client_gives_up_a_document_that_changes_during_every_read(cluster):
    proxy = run_amending_proxy(cluster, "always", itertools.cycle(["Seller", "Vendor"]))
    with proxy as url, Client(url) as client, pytest.raises(UnavailableError, match="changed during each"):
        client.get_document("always")


def test_digest_covers_every_passage_outside_the_page(cluster):
    def read_digest(start=0):
        path = f"/v1/document?id=digest&start={start}&limit=1"
        return cluster.client.send_request("GET", path).expect_json()["digest"]

    write_documents(cluster, make_document("digest", make_clauses(5)))
    digests = [read_digest()]
    assert read_digest(start=3) == digests[0]
    for text, metadata in (("Edited.", {}), ("Edited again.", {}), ("Edited again.", {"draft": True})):
        cluster.client.put_passage("digest#4", text, metadata)
        digests.append(read_digest())
    cluster.client.delete_passage("digest#2")
    assert len({*digests, read_digest()}) == 5

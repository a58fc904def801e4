"""A document's digest covers all that a read returns."""

from support.documents import write_documents


def test_digest_covers_the_page_and_the_clause_of_a_passage_on_another_page(start_cluster):
    cluster = start_cluster(shards=1, nodes=1, replicas=1, gateways=1, controllers=1)

    def write_and_read_digest(page, clause):
        write_documents(
            cluster, {"id": "lease", "passages": ["Rent.", {"text": "Term.", "page": page, "clause": clause}]}
        )
        return cluster.client.send_request("GET", "/v1/document?id=lease&limit=1").expect_json()["digest"]

    digests = [write_and_read_digest(*layout) for layout in [(1, "4.1"), (7, "4.1"), (1, "9.2"), (1, "4.1")]]
    assert (len(set(digests)), digests[-1]) == (3, digests[0])

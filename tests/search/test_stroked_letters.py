"""The stroke of a letter counts as an accent."""

import pytest

pytestmark = pytest.mark.xdist_group("stroked_letters")


@pytest.fixture(scope="module")
def client(start_module_cluster):
    client = start_module_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1).client
    client.put_passage("stroked", "The court in ŁÓDŹ hears Møller, Đorđe and Ħamrun.", {"kind": "court"})
    client.put_passage("plain", "The court in Lodz hears Moller, Dorde and Hamrun.", {"kind": "court"})
    return client


@pytest.mark.parametrize(
    "match", ['"court in Lodz"', '"in Łódź"', "moll! /3 Ħamrun", "MØL!", "x OR đorde", "NOT (NOT Ħamrun)"]
)
def test_both_spellings_match_each_other(client, match):
    assert client.count_passages(match=match) == 2
    hits = client.search("court", match=match, highlight=True, collapse="kind", hits_per_group=2)["hits"]
    assert len(hits) == 2 and hits[0]["highlights"] == hits[1]["highlights"] != []


def test_query_highlights_both_spellings(client):
    hits = client.search("Łódź", highlight=True)["hits"]
    assert [hit["highlights"] for hit in hits] == [[{"start": 13, "end": 17}]] * 2

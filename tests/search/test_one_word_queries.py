"""For a query of one word, the passages with that word come first."""

import re

import pytest

pytestmark = pytest.mark.xdist_group("one_word_queries")

NEEDS_NEW_FORMAT = pytest.mark.xfail(strict=True, reason="model format 3 has no dominant term for this word")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, sample_passages):
    cluster = start_module_cluster(shards=1, nodes=1)
    cluster.client.load_passages(sample_passages)
    cluster.client.put_passage("parts", "Self. Then insurance.")
    cluster.client.put_passage(
        "compound",
        " ".join(passage["text"] for passage in sample_passages[:8]) + " Self-insurance is allowed.",
    )
    return cluster


@pytest.mark.parametrize(
    "word",
    [
        "insurance",
        pytest.param("may", marks=NEEDS_NEW_FORMAT),
        pytest.param("self-insurance", marks=NEEDS_NEW_FORMAT),
    ],
)
def test_passages_with_the_word_come_first(cluster, word):
    match_count = cluster.client.count_passages(contains=[word])
    hits = cluster.client.search(word, k=min(match_count, 1000))["hits"]
    assert [hit["id"] for hit in hits if not re.search(rf"\b{word}\b", hit["text"], re.IGNORECASE)] == []

"""Spellings that must rank alike, and words that must not, with the fitted and the unfitted model."""

import pytest
from support.binary import run_driftless

pytestmark = pytest.mark.xdist_group("ranking")


@pytest.fixture(scope="module", params=["fitted", "unfitted"])
def client(request, start_module_cluster, model_path, tmp_path_factory):
    if request.param == "unfitted":
        model_path = tmp_path_factory.mktemp("model") / "unfitted.model"
        run_driftless("model", "create", "--output", model_path)
    return start_module_cluster(shards=2, replicas=1, nodes=1, gateways=1, model=model_path).client


def search_texts(client, query, texts, **options):
    """Return the hits among texts. Their IDs are their indexes, so a tie favors the first."""
    client.load_passages([{"id": index, "text": text} for index, text in enumerate(texts)])
    return client.search(query, **options)["hits"]


@pytest.mark.parametrize(
    "query, variant",
    [
        ("\u0634\u0631\u0643\u062a", "\u0634\u0631\u06a9\u062a"),
        ("\u062a\u0623\u0645\u064a\u0646", "\u062a\u0623\u0645\u06cc\u0646"),
        ("\u0645\u0628\u0646\u0649", "\u0645\u0628\u0646\u064a"),
        ("2,500", "\u0662\u066c\u0665\u0660\u0660"),
        ("\u06f2\u06f5", "\u0968\u096b"),
    ],
)
def test_letter_variants_and_digits_score_like_the_query_itself(client, query, variant):
    first, second = search_texts(client, query, [query, variant])
    assert first["distance"] == second["distance"] and first["score"] >= 0.9


@pytest.mark.parametrize("rerank", [False, True])
@pytest.mark.parametrize(
    "word, other_word",
    [
        ("counterclaim", "counterpart"),
        ("contractor", "contrary"),
        ("interest", "interesse"),
        ("confidential", "confident"),
        ("transferee", "transformation"),
        ("licensee", "licensor"),
    ],
)
def test_a_whole_word_outranks_a_shared_prefix(client, word, other_word, rerank):
    repeated = f"{other_word}. This deed has one {other_word}, and each {other_word} is an original."
    filler = (
        "The Tenant waives a jury trial, and pays the rent for the premises on the first day of each month. "
    )
    hits = search_texts(client, word, [repeated, f"{filler * 3}It covers any {word}."], rerank=rerank)
    assert [hit["id"] for hit in hits] == ["1", "0"]

"""With "scope": "document", text conditions are decided on whole documents, and select all their passages."""

import json
import random

import pytest
from support.phrases import list_match_ids, wait_for_word_index

pytestmark = pytest.mark.xdist_group("document_scope")

WORDS = ["force", "majeure", "notice", "rent", "arbitration", *(f"clause{index}" for index in range(12))]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture(scope="module")
def passages(cluster):
    """The stored passages by ID. Half of them were written out of order, and some were edited or deleted."""
    generator = random.Random(1)

    def draw_passage(passage_id):
        text = " ".join(generator.choices(WORDS, k=generator.randint(1, 6)))
        return {"id": passage_id, "text": text, "metadata": {"part": generator.randrange(3)}}

    ids = [f"d{document}#{index}" for document in range(150) for index in range(generator.randint(1, 9))]
    ids += [f"plain{index}" for index in range(40)]
    ids[400:] = generator.sample(ids[400:], len(ids) - 400)
    writes = [draw_passage(passage_id) for passage_id in ids + generator.sample(ids, 50)]
    deleted_ids = generator.sample(ids, 50)
    cluster.client.load_passages(writes + [{"id": passage_id, "delete": True} for passage_id in deleted_ids])
    wait_for_word_index(cluster)
    return {write["id"]: write for write in writes if write["id"] not in deleted_ids}


def join_documents(passages):
    """Return the words of each document. No match crosses a missing passage, which 20 gaps stand for."""
    words_by_document = {}
    for document in {passage_id.partition("#")[0] for passage_id in passages}:
        ids = [document, *(f"{document}#{index}" for index in range(9))]
        texts = [passages[passage_id]["text"] if passage_id in passages else "_ " * 20 for passage_id in ids]
        words_by_document[document] = " ".join(texts).split()
    return words_by_document


def draw_expression(generator, depth):
    """Return terms and connectors, and a function that decides them on a list of words."""
    kind = generator.randrange(2 if depth == 0 else 5)
    if kind == 0:
        phrase = " ".join(generator.choices(WORDS, k=generator.choice([1, 1, 2, 2, 3])))
        return f'"{phrase}"', lambda words: f" {phrase} " in " ".join(["", *words, ""])
    if kind == 1:
        first, second = generator.sample(WORDS, 2)
        distance = generator.randint(1, 8)
        return f"{first} /{distance} {second}", lambda words: any(
            word == first and second in words[max(0, index - distance) : index + distance + 1]
            for index, word in enumerate(words)
        )
    left, has_left = draw_expression(generator, depth - 1)
    if kind == 2:
        return f"NOT ({left})", lambda words: not has_left(words)
    right, has_right = draw_expression(generator, depth - 1)
    if kind == 3:
        return f"({left}) AND ({right})", lambda words: has_left(words) and has_right(words)
    return f"({left}) OR ({right})", lambda words: has_left(words) or has_right(words)


def test_generated_expressions_equal_a_plain_scan(cluster, passages):
    client = cluster.client
    generator = random.Random(2)
    documents = join_documents(passages)
    ranking = [hit["id"] for hit in client.search("notice of rent", k=1000)["hits"]]
    assert len(ranking) == len(passages)
    for index in range(60):
        match, is_satisfied = draw_expression(generator, index % 4)
        search_filter = {"part": 0} if index % 3 == 0 else None
        expected = {
            passage_id
            for passage_id, passage in passages.items()
            if is_satisfied(documents[passage_id.partition("#")[0]])
            and (search_filter is None or passage["metadata"]["part"] == 0)
        }
        conditions = {"match": match, "scope": "document"}
        assert client.count_passages(search_filter, **conditions) == len(expected), match
        listed = client.list_passages(search_filter, limit=200, **conditions)
        assert [passage["id"] for passage in listed] == sorted(expected), match
        hits = client.search("notice of rent", filter=search_filter, **conditions)["hits"]
        assert [hit["id"] for hit in hits] == [each for each in ranking if each in expected][:10], match


def test_command_counts_the_contracts_that_lack_a_phrase(cluster, passages):
    documents = join_documents({key: value for key, value in passages.items() if "#" in key})
    expected_count = sum("force majeure" not in " ".join(words) for words in documents.values())
    assert 0 < expected_count < len(documents)
    flags = ["--excludes", "force majeure", "--scope", "document"]
    assert cluster.run_command("count", *flags, "--distinct", "document").stdout == f"{expected_count}\n"
    listed = [json.loads(line)["id"] for line in cluster.run_command("list", *flags).stdout.splitlines()]
    assert len({passage_id.partition("#")[0] for passage_id in listed if "#" in passage_id}) == expected_count


def test_scope_without_text_conditions_changes_nothing(cluster, passages):
    for scope in ("passage", "document", None):
        assert cluster.client.count_passages(scope=scope) == len(passages)


@pytest.mark.parametrize("path", ["/v1/search", "/v1/count", "/v1/list"])
def test_rejects_an_unknown_scope_and_too_many_terms(cluster, path):
    def send_fields(**fields):
        return cluster.client.send_request(
            "POST", path, fields | ({"query": "rent"} if "search" in path else {})
        )

    assert '"contract"' in send_fields(scope="contract").expect_error(400)
    words = [f"word{index}" for index in range(33)]
    assert "32" in send_fields(scope="document", contains=words).expect_error(400)
    assert "32" in send_fields(excludes=words, scope="document").expect_error(400)
    send_fields(match=" OR ".join(words), contains=words[:31], scope="document").expect_json()


def test_new_passage_decides_for_its_whole_document_at_once(start_cluster):
    client = start_cluster(shards=1, nodes=1).client
    client.put_passage("lease#0", "The rent is due.")
    conditions = {"contains": ["rent", "force majeure"], "scope": "document"}
    assert list_match_ids(client, **conditions) == []
    client.put_passage("lease#7", "Force majeure excuses it.")
    assert list_match_ids(client, **conditions) == ["lease#0", "lease#7"]
    client.delete_passage("lease#0")
    assert list_match_ids(client, **conditions) == []

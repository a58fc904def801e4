"""Counts with group_by and distinct equal a count over the passages, for any number of shards."""

import json
import random
from collections import defaultdict

import pytest
from support.filters import matches_filter
from support.phrases import matches_phrases

pytestmark = pytest.mark.xdist_group("grouped_count")

# The values of one row are equal.
EQUAL_VALUES = [
    [7, 7.0, "7"],
    ["007"],
    [2**53 + 1],
    [20240301, "20240301"],
    ["2024-03-01", "1 March 2024"],
    ["2024-03-01T10:00:00Z", "2024-03-01 11:00+01:00"],
    [True, "true"],
    ["Acme, Inc."],
    ["acme inc"],
    [""],
    ['"quoted"\n東京'],
]
VALUE_KEYS = {json.dumps(value): index for index, row in enumerate(EQUAL_VALUES) for value in row}
SELECTIONS = [{}, {"filter": {"year": {"gte": 2020}}}, {"contains": ["as is"]}, {"filter": {"year": 1900}}]


def make_passages(generator):
    passages = []
    for contract in range(400):
        metadata = {"contract": f"c{contract}", "year": 2010 + contract % 15}
        if contract % 7 != 0:
            metadata["parties"] = [f"Party {generator.randrange(30)}" for _ in range(generator.randrange(4))]
        for index in range(generator.randrange(1, 30)):
            mixed = generator.choice(generator.choice(EQUAL_VALUES)) if contract % 2 else [7, "7", None]
            passages.append(
                {
                    "id": f"c{contract}-{index}",
                    "text": generator.choice(["Sold as is.", "Sold as agreed.", "Sold."]),
                    "metadata": metadata | {"mixed": mixed},
                }
            )
    return passages


@pytest.fixture(scope="module", params=[1, 24], ids=["1_shard", "24_shards"])
def deployment(request, start_module_cluster):
    """(cluster, its passages in ID order), after edits and deletes."""
    generator = random.Random(1)
    cluster = start_module_cluster(shards=request.param)
    passages = make_passages(generator)
    cluster.client.load_passages(passages)
    generator.shuffle(passages)
    deletes = [{"id": passage["id"], "delete": True} for passage in passages[:500]]
    edits = [passage | {"metadata": generator.choice(passages)["metadata"]} for passage in passages[500:560]]
    cluster.client.load_passages(deletes + edits)
    return cluster, sorted(edits + passages[560:], key=lambda passage: passage["id"])


def list_values(passage, field):
    """Return the field's values as JSON, by a key that is the same for equal values."""
    value = passage["metadata"].get(field)
    texts = [
        json.dumps(element)
        for element in (value if isinstance(value, list) else [value])
        if element is not None
    ]
    return {VALUE_KEYS.get(text, text): text for text in reversed(texts)}


def count_expected(passages, selection, group_field, distinct_field):
    """Return the total, and the count for the JSON of each group's value."""
    all_items, items_by_group, spellings = set(), defaultdict(set), {}
    for passage in passages:
        if matches_filter(passage["metadata"], selection.get("filter")) and matches_phrases(
            passage["text"], selection.get("contains", ())
        ):
            items = list_values(passage, distinct_field).keys() if distinct_field else {passage["id"]}
            all_items |= items
            for key, spelling in list_values(passage, group_field).items():
                items_by_group[spellings.setdefault(key, spelling)] |= items
    return len(all_items), {spelling: len(items) for spelling, items in items_by_group.items()}


@pytest.mark.parametrize("distinct_field", [None, "contract", "parties", "mixed", "absent"])
@pytest.mark.parametrize("group_field", [None, "contract", "year", "parties", "mixed", "absent"])
def test_counts_equal_those_of_the_passages(deployment, group_field, distinct_field):
    cluster, passages = deployment
    for selection in SELECTIONS:
        body = selection | {"group_by": group_field, "distinct": distinct_field}
        reply = cluster.client.send_request("POST", "/v1/count", body).expect_json()
        assert ("groups" in reply) == (group_field is not None)
        groups = [(json.dumps(group["value"]), group["count"]) for group in reply.get("groups", [])]
        total_count, expected_groups = count_expected(passages, selection, group_field, distinct_field)
        assert (reply["count"], sorted(groups)) == (total_count, sorted(expected_groups.items()))
        assert groups == sorted(groups, key=lambda group: -group[1])


def list_paged_groups(client, body, limit):
    """Return the total of each page, and the groups of all."""
    totals, groups, cursor = set(), [], None
    while True:
        page = client.send_request(
            "POST", "/v1/count", body | {"limit": limit, "cursor": cursor}
        ).expect_json()
        assert len(page["groups"]) <= limit
        totals.add(page["count"])
        groups += page["groups"]
        if (cursor := page["next_cursor"]) is None:
            return totals, groups


@pytest.mark.parametrize("distinct_field", [None, "parties"])
@pytest.mark.parametrize(
    ("group_field", "limit"), [("contract", 70), ("year", 5), ("parties", 7), ("mixed", 1)]
)
def test_pages_have_each_group_once(deployment, group_field, limit, distinct_field):
    client = deployment[0].client
    for selection in SELECTIONS:
        body = selection | {"group_by": group_field, "distinct": distinct_field}
        whole = client.send_request("POST", "/v1/count", body).expect_json()
        totals, groups = list_paged_groups(client, body, limit)
        assert totals == {whole["count"]}
        assert sorted(groups, key=lambda group: -group["count"]) == whole["groups"]


def test_rejects_a_page_without_groups_and_a_foreign_cursor(deployment):
    def send_count(**body):
        return deployment[0].client.send_request("POST", "/v1/count", body)

    assert "group_by" in send_count(limit=5).expect_error(400)
    assert "100000" in send_count(group_by="year", limit=100_001).expect_error(400)
    cursor = send_count(group_by="year", limit=5).expect_json()["next_cursor"]
    assert len(send_count(group_by="year", cursor=cursor).expect_json()["groups"]) == 10
    assert "same group_by" in send_count(group_by="parties", cursor=cursor).expect_error(400)


def test_documents_are_counted_once_beside_plain_passages_that_name_them(start_cluster):
    client = start_cluster(shards=24, nodes=1).client
    generator = random.Random(2)
    passages = [
        {
            "id": f"d{document}#{index}",
            "text": "Sold.",
            "metadata": {"part": [index % 3, generator.randrange(5)]},
        }
        for document in range(300)
        for index in range(generator.randint(1, 4))
    ]
    passages[400:] = generator.sample(passages[400:], len(passages) - 400)
    plain_passages = [
        {
            "id": f"note{index}",
            "text": "Sold.",
            "metadata": {"document": f"d{index * 7}", "part": [index % 6]},
        }
        for index in range(60)
    ]
    stored = []
    for added in (passages, plain_passages):
        client.load_passages(added)
        stored += [(each["metadata"].get("document") or each["id"].partition("#")[0], each) for each in added]
        documents_by_part = defaultdict(set)
        for document, passage in stored:
            for part in passage["metadata"]["part"]:
                documents_by_part[part].add(document)
        document_ids = {document for document, _ in stored}
        assert client.count_passages(distinct="document") == len(document_ids)
        assert client.count_passages({"part": 4}, distinct="document") == len(documents_by_part[4])
        assert list_paged_groups(client, {"group_by": "part", "distinct": "document"}, 2) == (
            {len(document_ids)},
            [{"value": part, "count": len(documents_by_part[part])} for part in sorted(documents_by_part)],
        )
        groups = list_paged_groups(client, {"group_by": "document", "distinct": "document"}, 100)[1]
        assert sorted((group["value"], group["count"]) for group in groups) == sorted(
            (each, 1) for each in document_ids
        )


def test_command_prints_groups_as_lines_or_json(deployment):
    cluster, passages = deployment
    total_count, groups = count_expected(passages, {}, "year", "contract")
    assert cluster.run_command("count", "--distinct", "contract").stdout == f"{total_count}\n"
    flags = ["count", "--group-by", "year", "--distinct", "contract"]
    ordered_groups = sorted(groups.items(), key=lambda group: (-group[1], group[0]))
    assert cluster.run_command(*flags).stdout.splitlines() == [
        f"{count}\t{year}" for year, count in ordered_groups
    ]
    assert json.loads(cluster.run_command(*flags, "--json").stdout)["count"] == total_count
    assert len(cluster.run_command("count", "--group-by", "mixed").stdout.splitlines()) == len(EQUAL_VALUES)


def test_command_warns_if_no_match_has_the_group_field(deployment):
    cluster = deployment[0]
    result = cluster.run_command("count", "--group-by", "yaer")
    assert result.stdout == ""
    assert 'no counted passage has the --group-by field "yaer"' in result.stderr
    assert cluster.run_command("count", "--group-by", "year").stderr == ""


def test_rejects_a_field_that_is_no_name(deployment):
    for field in ("group_by", "distinct"):
        for value in ("", True, ["year"]):
            assert field in deployment[0].client.send_request(
                "POST", "/v1/count", {field: value}
            ).expect_error(400)


@pytest.mark.parametrize("shard_count", [1, 4])
def test_more_groups_than_the_limit_need_pages(start_cluster, shard_count):
    cluster = start_cluster(shards=shard_count, nodes=1)
    client = cluster.client
    client.load_passages(
        [
            {
                "id": str(index),
                "text": "Sold.",
                "metadata": {"serial": list(range(1000 * index, 1000 * index + 1000))},
            }
            for index in range(100)
        ]
    )
    assert (
        len(client.send_request("POST", "/v1/count", {"group_by": "serial"}).expect_json()["groups"])
        == 100_000
    )
    client.put_passage("last", "Sold.", {"serial": -1})
    assert "100000" in client.send_request("POST", "/v1/count", {"group_by": "serial"}).expect_error(400)
    assert client.count_passages(distinct="serial") == 100_001
    lines = cluster.run_command("count", "--group-by", "serial").stdout.splitlines()
    assert lines == [f"1\t{serial}" for serial in range(-1, 100_000)]

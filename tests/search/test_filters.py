"""Filtered answers equal the oracle's, for random filters over metadata of every type."""

import random

import pytest
from support.corpus import make_queries
from support.oracle import Oracle

NUMBERS = [-1e9, -10, -2.5, 0, 0.25, 2, 9, 10, 1000, 2**40]
DATES = ["1969-12-31", "2023-12-31", "2024-01-01", "2024-02-29", "2024-03-01"]
TIMES = [
    "2024-01-01T00:00:00Z",
    "2024-01-01T23:59:59",
    "2024-01-01T23:30:00-05:00",
    "2024-03-01T01:00:00+02:00",
]
LABELS = ["lease", "Lease", "license", "", "合同", "a=b", "7", 7, True]


def make_metadata(generator):
    metadata = {
        "amount": generator.choice([*NUMBERS, "n/a"]),
        "signed": generator.choice([*DATES, *TIMES, "unknown", 2022]),
        "label": generator.choice([*LABELS, None]),
        "parties": generator.sample(LABELS, generator.randrange(4)),
        "fees": generator.sample(NUMBERS, 2),
        "matter": f"m-{generator.randrange(500)}",
    }
    return {field: value for field, value in metadata.items() if generator.random() < 0.85}


def make_range(generator, values):
    lower, upper = {generator.choice(("gt", "gte")): None}, {generator.choice(("lt", "lte")): None}
    return {name: generator.choice(values) for name in generator.choice((lower, upper, lower | upper))}


def make_conditions(generator):
    labels = generator.sample(LABELS, generator.randint(1, 3))
    label_condition = generator.choice((labels[0], labels, {"any_of": labels}, {"none_of": labels}))
    matters = [f"m-{number}" for number in generator.sample(range(500), generator.choice((1, 300)))]
    conditions = {
        generator.choice(("amount", "fees")): make_range(generator, NUMBERS),
        "signed": make_range(generator, DATES + TIMES),
        generator.choice(("label", "parties", "absent")): label_condition,
        "matter": {generator.choice(("any_of", "none_of")): matters},
    }
    return dict(generator.sample(list(conditions.items()), generator.choice((1, 1, 2))))


@pytest.mark.parametrize("shard_count", [1, 16])
def test_filtered_answers_equal_exhaustive_scan(start_cluster, sample_passages, embedder, shard_count):
    generator = random.Random(shard_count)
    client = start_cluster(shards=shard_count).client
    client.declare_field("absent")
    # The second load replaces every passage's metadata, so stale attributes would show.
    for _ in range(2):
        passages = [passage | {"metadata": make_metadata(generator)} for passage in sample_passages]
        client.load_passages(passages)
    oracle = Oracle(embedder, passages)
    hit_counts = []
    for query in make_queries(passages, 400, seed=1):
        search_filter = make_conditions(generator)
        if generator.random() < 0.2:
            search_filter = [search_filter, make_conditions(generator)]
        answer = oracle.check_search(client, query, generator.choice((10, 10, 1000)), search_filter)
        hit_counts.append(len(answer["hits"]))
    assert sum(map(bool, hit_counts)) > 200

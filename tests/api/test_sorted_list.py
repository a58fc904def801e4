"""A list with sort is ordered by the values of a declared field, and then by ID."""

import json
import random

import pytest
from support.phrases import wait_for_word_index

pytestmark = pytest.mark.xdist_group("sorted_list")

# The declaration, and the values in ascending order. Those of one row are equal.
FIELDS = {
    "amount": (
        ["number"],
        [[-20], [-2.5], [-2], [0], [7, "7", "$7.00"], [10], [10.5], ["$1,500"], [2**53 + 1]],
    ),
    "signed": (
        ["date", "dmy"],
        [
            ["31/12/1969"],
            ["02/01/2024", "2024-01-02"],
            ["2024-02"],
            ["15 February 2024"],
            ["2024-02-15T10:00:00Z"],
            ["01/03/2024"],
        ],
    ),
    "sent": (
        ["date", "unix_seconds"],
        [["1999-01-01"], [1_000_000_000], ["2020-01-01", 1_577_836_800], [1_700_000_000]],
    ),
    "party": (["keyword"], [[2], [10], ["2024-03-01"], ["3M"], ["acme"], ["Acme Inc"], ["Beta 2"], ["zeta"]]),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=6)


@pytest.fixture(scope="module")
def passages(cluster):
    """(ID, text, the ranks of its values by field) for each passage."""
    generator = random.Random(1)
    for field, (declaration, _) in FIELDS.items():
        cluster.client.declare_field(field, *declaration)
    writes, passages = [], []
    for document in range(150):
        ranks = {
            field: generator.sample(range(len(rows)), generator.choice([0, 1, 1, 1, 2]))
            for field, (_, rows) in FIELDS.items()
        }
        metadata = {
            field: [generator.choice(FIELDS[field][1][rank]) for rank in ranks[field]] for field in FIELDS
        }
        for index in range(generator.randint(1, 40)):
            text = generator.choice(["Sold as it is.", "Sold as it is.", "It is sold as agreed."])
            writes.append({"id": f"d{document}#{index}", "text": text, "metadata": metadata})
            passages.append((writes[-1]["id"], text, ranks))
    deletes = [{"id": passage[0], "delete": True} for passage in passages[::9]]
    cluster.client.load_passages(writes + deletes)
    wait_for_word_index(cluster)
    del passages[::9]
    return passages


def sort_ids(passages, field, sign):
    keys = {
        passage_id: min((sign * rank for rank in ranks[field]), default=99)
        for passage_id, _, ranks in passages
    }
    return sorted(keys, key=lambda passage_id: (keys[passage_id], passage_id))


@pytest.mark.parametrize(("direction", "sign"), [("asc", 1), ("desc", -1)])
@pytest.mark.parametrize("field", FIELDS)
def test_pages_follow_the_order_of_the_values(cluster, passages, field, direction, sign):
    sort = {"field": field, "direction": direction}
    listed = cluster.client.list_passages(limit=170, sort=sort)
    assert [passage["id"] for passage in listed] == sort_ids(passages, field, sign)
    listed = cluster.client.list_passages(limit=170, sort=sort, contains=["as it is"])
    matches = [passage for passage in passages if "as it is" in passage[1]]
    assert [passage["id"] for passage in listed] == sort_ids(matches, field, sign)


def test_command_sorts(cluster, passages):
    lines = cluster.run_command(
        "list", "--sort", "signed", "--descending", "--limit", "50"
    ).stdout.splitlines()
    assert [json.loads(line)["id"] for line in lines] == sort_ids(passages, "signed", -1)[:50]


def test_rejects_an_undeclared_field_a_malformed_sort_and_a_foreign_cursor(cluster, passages):
    def send_list(**body):
        return cluster.client.send_request("POST", "/v1/list", body)

    assert "not declared" in send_list(sort="client").expect_error(400)
    for sort in (
        1,
        {},
        ["signed"],
        {"field": "signed", "direction": "down"},
        {"field": "signed", "order": "desc"},
    ):
        assert "expected a field's name" in send_list(sort=sort).expect_error(400)
    cursor = send_list(sort="signed").expect_json()["next_cursor"]
    send_list(sort={"field": "signed", "direction": "asc"}, cursor=cursor).expect_json()
    for sort in (None, "amount", {"field": "signed", "direction": "desc"}):
        assert "same sort" in send_list(sort=sort, cursor=cursor).expect_error(400)

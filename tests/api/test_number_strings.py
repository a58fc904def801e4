"""With skip_unreadable, a range on an undeclared field compares the strings that spell numbers."""

import uuid

import pytest

pytestmark = pytest.mark.xdist_group("number_strings")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)


def store_values(client, values):
    field = f"fee{uuid.uuid4().hex}"
    client.load_passages(
        [
            {"id": f"{field}-{index}", "text": "Fee.", "metadata": {field: value}}
            for index, value in enumerate(values)
        ]
    )
    return field


@pytest.mark.parametrize(
    ("bounds", "matching_values", "other_values"),
    [
        (
            {"gte": 10},
            ["12.50", "12.5", "15", "1e3", 20, ["x1", "11.00"]],
            ["3.00", "7", "$15", "1,500", "12.500", "M-12"],
        ),
        ({"lt": 0}, ["-0.50", "-3"], ["0.00", "3"]),
        ({"gte": 2020}, ["2024", 2021], ["2019", "20240301", "12.50", "3000.50", "3000.5"]),
        ({"gte": 2020}, ["2500", 2500, "9998"], ["1500", "2500.5", "25000", "02500"]),
        ({"lt": 2020}, ["1500", 1500], ["2500", "-150", "1e03"]),
        ({"gte": "2020-01-01"}, ["2500", 2500], ["1500"]),
        ({"lt": 2000}, ["1800", "1999"], ["1500.25", "1999.5", "2000", "999"]),
        ({"gt": 2020, "lte": 2024}, ["2021", "2024"], ["2020", "2020.03", "2025"]),
        ({"gte": "2020-01-01"}, ["2024"], ["2019", "20240301", "50000", "2024.5", "2500.50"]),
        ({"gte": 2000.0}, ["2024", "50000.00"], ["1999.99"]),
        ({"lt": 202406}, ["7", "12.50", "2023", "202405"], ["2025", "3.2025", "2025.03", "202407"]),
        ({"lt": 6.2024}, [], ["3.2025"]),
    ],
    ids=str,
)
def test_range_compares_and_deletes_number_strings(cluster, bounds, matching_values, other_values):
    field = store_values(cluster.client, matching_values + other_values)
    condition = {field: bounds | {"skip_unreadable": True}}

    def list_values(passage_filter):
        return [passage["metadata"][field] for passage in cluster.client.list_passages(passage_filter)]

    assert sorted(list_values(condition), key=str) == sorted(matching_values, key=str)
    assert len(cluster.client.search("fee", k=20, filter=condition)["hits"]) == len(matching_values)
    cluster.client.send_request("POST", "/v1/delete", {"filter": condition, "confirm": True}).expect_json()
    assert sorted(list_values({field: {"exists": True}})) == sorted(other_values)


def test_range_without_the_option_names_a_number_string(cluster):
    field = store_values(cluster.client, ["12.50"])
    message = cluster.client.send_request("POST", "/v1/count", {"filter": {field: {"gte": 10}}}).expect_error(
        400
    )
    assert '"12.50"' in message and "matches them as numbers" in message

"""A range on an undeclared field fails if a stored value matches under only one reading of its bounds."""

import pytest

pytestmark = pytest.mark.xdist_group("ambiguous_bounds")


@pytest.fixture(scope="module")
def client(start_module_cluster):
    return start_module_cluster(shards=1, nodes=1, replicas=1, gateways=1).client


def delete_range(client, field, value, bounds):
    client.put_passage(field, "A lease.", {field: value})
    return client.send_request("POST", "/v1/delete", {"filter": {field: bounds}})


@pytest.mark.parametrize(
    ("value", "bounds"),
    [
        ("2024-03-01", {"gte": 1000, "lt": 5000}),
        ("1995-03-01", {"gte": 1000, "lt": 2000}),
        ("2024-03", {"lt": 9999}),
        (2025, {"lt": 202406}),
        (2025, {"lt": "202406"}),
        (2025, {"gt": 202406}),
        (2025, {"gte": 2020, "lt": 202406}),
        (2024, {"lt": 202406}),
        (9999, {"lt": 20240601}),
        (202407, {"lt": 20240601}),
        (20240301, {"gte": 202406}),
        (102025, {"lt": 112024}),
        (12025, {"lt": 62024}),
        (15012025, {"lt": 20240601}),
        (31122023, {"gt": 20240601}),
        (1012025, {"lt": 31122024}),
        (12312023, {"gte": 1152024}),
    ],
)
def test_ambiguous_value_is_not_deleted(client, tmp_path, value, bounds):
    message = delete_range(client, tmp_path.name, value, bounds).expect_error(400)
    assert f'meets passage "{tmp_path.name}"' in message
    assert client.get_passage(tmp_path.name) is not None


@pytest.mark.parametrize(
    ("value", "bounds", "deleted_count"),
    [
        (2024, {"gte": 2020}, 1),
        ("2024-03-01", {"gte": 2020}, 1),
        ("2024-03-01", {"gte": 2020, "lte": 9999}, 1),
        ("2024-03-01", {"gte": 5000}, 0),
        (2025, {"gte": 1000, "lt": 5000}, 1),
        (2025, {"lt": 99999}, 1),
        (2025, {"lt": 200000}, 1),
        (2025, {"lt": 202406.0}, 1),
        (2025, {"gt": 202406, "skip_unreadable": True}, 0),
        (2025, {"lt": 202406, "skip_unreadable": True}, 0),
        ("2024-03-01", {"gte": 1000, "lt": 5000, "skip_unreadable": True}, 0),
        (2023, {"lt": 202406}, 1),
        (202513, {"lt": 20240601}, 1),
        (18381855, {"gte": 195012}, 1),
        (18381855, {"gte": 195012, "skip_unreadable": True}, 1),
        (1200, {"lt": 202406}, 1),
        (11907.5, {"gte": 11901, "lt": 21900}, 1),
        (11907.5, {"gte": 11901, "lt": 21900, "skip_unreadable": True}, 1),
        (201001.25, {"lt": 122005}, 0),
        (202405, {"lt": 202406}, 1),
        (202406, {"lt": 202406}, 0),
        (202406, {"lte": 202406}, 1),
        (20240301, {"gte": 20240101, "lte": 99991231}, 1),
        (102024, {"lt": 112024}, 1),
        ([1200, "2024-03-01"], {"gte": 1000, "lt": 5000}, 1),
    ],
)
def test_value_that_both_readings_decide_alike_is_compared(client, tmp_path, value, bounds, deleted_count):
    assert delete_range(client, tmp_path.name, value, bounds).expect_json() == {
        "deleted_count": deleted_count
    }

"""A date order without a field name leaves the declared keywords."""

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("date_order_keywords")

DAY_FIRST = {"Date-Order": "dmy"}
METADATA = {"matter": "03-11-2024", "signed": "03-11-2024"}
PASSAGE = {"text": "Terms.", "metadata": METADATA}


@pytest.fixture(scope="module")
def clients(start_module_cluster):
    """An admin on each gateway, and a reader whom a wall on the matter denies."""
    cluster = start_module_cluster(shards=2, replicas=1, nodes=1, gateways=2, controllers=1)
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    reader = connect(cluster, create_key(admin, "eve"))
    admin.declare_field("matter")
    put_wall(admin, "bid", {"matter": "03-11-2024"}, deny=["key:eve"])
    return admin, connect(cluster, secret, gateway_index=1), reader


@pytest.mark.parametrize(
    ("passage_id", "method", "path", "body"),
    [
        ("put", "PUT", "/v1/passages/put", PASSAGE),
        ("bulk", "POST", "/v1/bulk", encode_json_lines([PASSAGE | {"id": "bulk"}])),
        ("document#0", "POST", "/v1/documents", encode_json_lines([PASSAGE | {"id": "document"}])),
        ("update", "POST", "/v1/update", {"filter": {"name": "update"}, "set": METADATA}),
    ],
    ids=["put", "bulk", "document", "update"],
)
def test_date_order_keeps_a_keyword_behind_its_wall(clients, passage_id, method, path, body):
    admin, _, reader = clients
    admin.put_passage(path.rsplit("/", 1)[1], "Draft.", {"name": path.rsplit("/", 1)[1]})
    admin.send_request(method, path, body, DAY_FIRST).expect_json()
    stored = admin.get_passage(passage_id)["metadata"]
    assert (stored["matter"], stored["signed"]) == ("03-11-2024", "2024-11-03")
    assert reader.get_passage(passage_id) is None


def test_filter_leaves_a_keyword_that_another_gateway_has_just_declared(clients):
    admin, other_admin, _ = clients
    admin.declare_field("docket")
    other_admin.put_passage("motion", "Terms.", {"docket": "04-11-2024"}, DAY_FIRST)
    selection = {"filter": {"docket": "04-11-2024"}}
    assert admin.count_passages(selection["filter"]) == 1
    assert admin.send_request("POST", "/v1/count", selection, DAY_FIRST).expect_json()["count"] == 1
    answer = admin.send_request("POST", "/v1/search", selection | {"query": "terms"}, DAY_FIRST).expect_json()
    assert [hit["id"] for hit in answer["hits"]] == ["motion"]


def test_retry_after_a_declaration_is_not_applied_again(clients):
    admin, _, _ = clients
    write = ("order", "Terms.", {"code": "05-11-2024"}, DAY_FIRST | {"Idempotency-Key": "order"})
    admin.put_passage(*write)
    admin.declare_field("code")
    admin.put_passage("order", "Later terms.")
    admin.put_passage(*write)
    assert admin.get_passage("order")["text"] == "Later terms."

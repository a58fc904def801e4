"""A wall hides the other spellings of its values, and a document by its ID."""

import pytest
from support.keys import connect, create_admin_key
from support.walls import create_key, list_found_ids, put_wall

pytestmark = pytest.mark.xdist_group("wall_coverage")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture(scope="module")
def admin(cluster):
    return connect(cluster, create_admin_key(cluster.client, "root"))


def put_passages(admin, case, passages):
    for passage_id, metadata in passages.items():
        admin.put_passage(passage_id, "Merger terms.", metadata | {"case": case})


def check_visible_ids(client, case, passages, expected_ids):
    case_filter = {"case": case}
    assert list_found_ids(client, filter=case_filter) == expected_ids
    assert {passage["id"] for passage in client.list_passages(case_filter)} == expected_ids
    assert {passage_id for passage_id in passages if client.get_passage(passage_id)} == expected_ids
    update = {"filter": case_filter, "set": {"note": "seen"}, "confirm": True}
    reply = client.send_request("POST", "/v1/update", update).expect_json()
    assert reply["updated_count"] == len(expected_ids)
    for passage_id in passages.keys() - expected_ids:
        path = "/v1/passages/" + passage_id.replace("#", "%23")
        client.send_request("DELETE", path).expect_error(403)
        body = {"text": "Overwritten.", "metadata": passages[passage_id] | case_filter}
        client.send_request("PUT", path, body).expect_error(403)


@pytest.mark.parametrize(
    ("case", "operand", "expected_names"),
    [("any_of", "acme", {"other"}), ("none_of", {"none_of": ["acme"]}, {"exact"})],
)
def test_named_wall_covers_other_spellings_where_that_hides_more(
    cluster, admin, case, operand, expected_names
):
    spellings = {
        "exact": {"client": "acme"},
        "value": {"client": "A.C.M.E"},
        "field": {"Client": "ACME"},
        "other": {"client": "acme two"},
    }
    passages = {f"{case}-{name}": metadata for name, metadata in spellings.items()}
    put_passages(admin, case, passages)
    client = connect(cluster, create_key(admin, case, "write"))
    put_wall(admin, case, {"client": operand}, deny=[f"key:{case}"])
    check_visible_ids(client, case, passages, {f"{case}-{name}" for name in expected_names})


@pytest.mark.parametrize("case", ["named", "key"])
def test_wall_on_document_covers_both_the_id_and_the_stored_value(cluster, admin, case):
    passages = {
        f"{case}#0": {},
        f"{case}#1": {"document": "another"},
        f"{case}-copy#0": {"document": case},
        f"{case}-open#0": {},
    }
    put_passages(admin, case, passages)
    key_wall = {"deny": {"document": case}} if case == "key" else {}
    client = connect(cluster, create_key(admin, case, "write", **key_wall))
    if case == "named":
        put_wall(admin, case, {"document": case}, deny=[f"key:{case}"])
    check_visible_ids(client, case, passages, {f"{case}-open#0"})
    client.send_request("GET", f"/v1/document?id={case}").expect_error(404)


def test_wall_on_a_document_id_and_another_field_is_not_lifted(admin):
    put_passages(admin, "lift", {"lift#0": {"stage": "secret"}})
    put_wall(admin, "lift", {"document": "lift", "stage": "secret"}, allow_only=[])
    admin.send_request("PUT", "/v1/passages/lift%230", {"text": "Merger terms."}).expect_error(409)


def test_allowed_document_is_still_the_stored_value(cluster, admin):
    passages = {"allowed#0": {"document": "allowed"}, "allowed#1": {}}
    put_passages(admin, "allow", passages)
    client = connect(cluster, create_key(admin, "allow", allow={"document": "allowed"}))
    assert list_found_ids(client) == {"allowed#0"}

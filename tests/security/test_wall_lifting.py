"""No write lifts a wall without the header Wall-Removal: allow."""

import pytest
from support.client import encode_json_lines, make_passage_path
from support.keys import connect, create_admin_key
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("wall_lifting")

ALLOW = {"Wall-Removal": "allow"}
RESTRICTED, OPEN = {"access": "restricted"}, {"access": "open"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture(scope="module")
def admin_secret(cluster):
    return create_admin_key(cluster.client, "root")


@pytest.fixture(scope="module")
def admin(cluster, admin_secret):
    client = connect(cluster, admin_secret)
    for field in ("access", "client", "case"):
        client.declare_field(field)
    put_wall(client, "restricted", RESTRICTED, deny=["key:bob"])
    return client


@pytest.fixture(scope="module")
def bob(cluster, admin):
    return connect(cluster, create_key(admin, "bob", deny={"client": "acme"}))


def make_line(name, metadata):
    return {"id": name, "text": "The bid.", "metadata": metadata | {"case": name}}


def list_error_statuses(admin, path, lines, headers=None):
    reply = admin.send_request("POST", path, encode_json_lines(lines), headers).expect_json()
    return [error["status"] for error in reply["errors"]]


@pytest.mark.parametrize("path", ["/v1/bulk", "/v1/documents"])
@pytest.mark.parametrize("value", ["open", None])
def test_line_with_another_value_needs_the_header(admin, bob, path, value):
    name = f"changed-{path[4:]}-{value}"
    assert list_error_statuses(admin, path, [make_line(name, RESTRICTED)]) == []
    lines = [make_line(name, {"access": value})]
    assert list_error_statuses(admin, path, lines) == [409]
    assert bob.count_passages({"case": name}) == 0
    assert list_error_statuses(admin, path, lines, ALLOW) == []
    assert bob.count_passages({"case": name}) == 1


@pytest.mark.parametrize("path", ["/v1/bulk", "/v1/documents"])
@pytest.mark.parametrize("deletion", ["same_request", "earlier_request", "by_filter"])
def test_write_after_a_delete_keeps_the_wall(admin, bob, path, deletion):
    name = f"deleted-{path[4:]}-{deletion}"
    hidden, shown, delete = make_line(name, RESTRICTED), make_line(name, OPEN), {"id": name, "delete": True}

    def write_after_delete(line, headers=None):
        if deletion == "earlier_request":
            assert list_error_statuses(admin, path, [delete]) == []
        elif deletion == "by_filter":
            admin.send_request("POST", "/v1/delete", {"filter": {"case": name}}).expect_json()
        return list_error_statuses(admin, path, [delete] * (deletion == "same_request") + [line], headers)

    assert list_error_statuses(admin, path, [hidden]) == []
    assert write_after_delete(shown) == [409]
    assert write_after_delete(make_line(name, RESTRICTED | {"note": "another"})) == []
    assert bob.count_passages({"case": name}) == 0
    assert write_after_delete(shown, ALLOW) == []
    assert write_after_delete(shown) == []
    assert bob.count_passages({"case": name}) == 1


@pytest.mark.parametrize("path", ["/v1/bulk", "/v1/documents"])
def test_delete_and_write_in_one_request_may_hide_a_passage(admin, bob, path):
    name = f"tightened-{path[4:]}"
    assert list_error_statuses(admin, path, [make_line(name, OPEN)]) == []
    assert list_error_statuses(admin, path, [{"id": name, "delete": True}, make_line(name, RESTRICTED)]) == []
    assert (admin.count_passages({"case": name}), bob.count_passages({"case": name})) == (1, 0)


@pytest.mark.parametrize("path", ["/v1/bulk", "/v1/documents"])
def test_line_after_the_one_that_recreates_an_id_may_hide_it(admin, bob, path):
    name = f"recreated-{path[4:]}"
    shown, hidden = make_line(name, OPEN), make_line(name, RESTRICTED)
    for line in (shown, {"id": name, "delete": True}):
        assert list_error_statuses(admin, path, [line]) == []
    assert list_error_statuses(admin, path, [shown, hidden]) == []
    assert (admin.count_passages({"case": name}), bob.count_passages({"case": name})) == (1, 0)


def test_put_of_one_passage_does_not_open_the_rest_of_a_deleted_document(admin):
    assert list_error_statuses(admin, "/v1/documents", [make_line("rest", RESTRICTED)]) == []
    admin.delete_passage("rest#0")
    lines = [make_line("rest#0", RESTRICTED), make_line("rest#1", OPEN)]
    assert list_error_statuses(admin, "/v1/bulk", lines) == [409]


def make_passage_lines(name, metadata_list, has_document_field):
    fields = {"document": name} if has_document_field else {}
    return [
        make_line(name, metadata | fields) | {"id": f"{name}#{index}"}
        for index, metadata in enumerate(metadata_list)
    ]


def test_put_of_one_passage_keeps_the_walls_of_other_deleted_ones(admin, bob):
    lines = make_passage_lines("sibling", [RESTRICTED] * 2, has_document_field=False)
    assert list_error_statuses(admin, "/v1/bulk", lines) == []
    for line in lines:
        admin.delete_passage(line["id"])
    assert list_error_statuses(admin, "/v1/bulk", lines[:1]) == []
    assert list_error_statuses(admin, "/v1/bulk", [lines[1] | {"metadata": {"case": "sibling"}}]) == [409]
    assert bob.count_passages({"case": "sibling"}) == 0


@pytest.mark.parametrize("has_document_field", [False, True])
def test_each_deleted_passage_keeps_its_own_wall_values(admin, bob, has_document_field):
    name = f"mixed-{has_document_field}"
    lines = make_passage_lines(name, [OPEN, RESTRICTED, OPEN, OPEN], has_document_field)
    assert list_error_statuses(admin, "/v1/bulk", lines[:2]) == []
    admin.delete_passage(f"{name}#1")
    assert list_error_statuses(admin, "/v1/bulk", [lines[2]]) == []
    admin.send_request("POST", "/v1/delete", {"filter": {"case": name}, "confirm": True}).expect_json()
    assert list_error_statuses(admin, "/v1/bulk", [lines[0] | {"id": f"{name}#1"}]) == [409]
    assert list_error_statuses(admin, "/v1/bulk", lines) == []
    assert (admin.count_passages({"case": name}), bob.count_passages({"case": name})) == (4, 3)


@pytest.mark.parametrize(("has_document_field", "expected_statuses"), [(False, []), (True, [409])])
def test_new_id_is_compared_only_with_a_deleted_document(admin, has_document_field, expected_statuses):
    name = f"added-{has_document_field}"
    deleted, added = make_passage_lines(name, [RESTRICTED, OPEN], has_document_field)
    assert list_error_statuses(admin, "/v1/bulk", [deleted]) == []
    admin.delete_passage(deleted["id"])
    assert list_error_statuses(admin, "/v1/bulk", [added]) == expected_statuses


def test_document_line_keeps_the_wall_of_one_deleted_passage(admin):
    lines = make_passage_lines("clause", [OPEN, RESTRICTED], has_document_field=True)
    assert list_error_statuses(admin, "/v1/bulk", lines) == []
    admin.delete_passage("clause#1")
    document = {"id": "clause", "passages": ["The bid.", "The price."], "metadata": OPEN}
    assert list_error_statuses(admin, "/v1/documents", [document]) == [409]
    assert list_error_statuses(admin, "/v1/documents", [document | {"passages": ["The bid."]}], ALLOW) == []
    assert list_error_statuses(admin, "/v1/documents", [document]) == []


@pytest.mark.parametrize(
    ("name", "stored", "change"),
    [
        ("set", RESTRICTED, {"set": OPEN}),
        ("remove", RESTRICTED, {"remove": ["access"]}),
        ("key", {"Client": "ACME"}, {"set": {"Client": "globex"}}),
    ],
)
def test_update_needs_the_header(admin, bob, name, stored, change):
    admin.put_passage(f"{name}-hidden", "The bid.", stored | {"case": name})
    admin.put_passage(f"{name}-shown", "The bid.", {"case": name})
    update = {"filter": {"case": name}} | change
    response = admin.send_request("POST", "/v1/update", update)
    assert f'"{name}-hidden" out of a wall' in response.expect_error(409)
    assert (
        "out of a wall"
        in admin.send_request("POST", "/v1/update", update | {"dry_run": True}).expect_json()["refusal"]
    )
    assert [passage["metadata"] for passage in bob.list_passages({"case": name})] == [{"case": name}]
    admin.send_request("POST", "/v1/update", update, ALLOW).expect_json()
    assert bob.count_passages({"case": name}) == 2


def test_update_that_lifts_no_wall_needs_no_header(cluster, admin_secret, admin, bob):
    admin.put_passage("kept", "The bid.", {"case": "kept", "access": "draft"})
    for change in (OPEN, RESTRICTED, RESTRICTED, {"note": "seen"}):
        update = {"filter": {"case": "kept"}, "set": change}
        assert admin.send_request("POST", "/v1/update", update).expect_json()["updated_count"] == 1
    arguments = ["update", "--filter", "case=kept", "--set", "access=open", "--api-key", admin_secret]
    assert "--allow-wall-removal" in cluster.run_command(*arguments, check=False).stderr
    cluster.run_command(*arguments, "--allow-wall-removal")
    assert bob.send_request("GET", make_passage_path("kept")).status == 200

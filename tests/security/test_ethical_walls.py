"""A restricted key learns nothing about the passages behind its wall."""

import json
from unittest.mock import ANY

import pytest
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("ethical_walls")

TEXT = "The supplier shall indemnify the buyer."
VISIBLE = [{"id": f"visible-{index}", "text": TEXT, "metadata": {"office": "paris"}} for index in range(5)]
HIDDEN_METADATA = [
    {"office": "paris", "client": "acme"},
    {"office": "paris", "client": ["other", "acme"]},
    {"office": "paris", "matter": 7},
    {"office": "london"},
    {},
    {"office": "paris", "client": " ACME\u00a0"},
    {"office": "paris", "Client": "Acme"},
    {"office": "paris", "matter": "7.0"},
]
HIDDEN = [
    {
        "id": f"hidden-{index}",
        "text": TEXT if index % 2 else f"{TEXT} Secret {index}.",
        "metadata": HIDDEN_METADATA[index % len(HIDDEN_METADATA)],
    }
    for index in range(100)
]


@pytest.fixture(scope="module")
def walled(secured):
    """The client of a write key that sees VISIBLE and not HIDDEN."""
    secured.admin.load_passages(VISIBLE + HIDDEN)
    walls = {"allow": {"office": "paris"}, "deny": {"client": "acme", "matter": [7, 8]}}
    return secured.connect(secured.create_key("walled", "write", **walls))


def list_ids(answer):
    return [hit["id"] for hit in answer["hits"]]


def list_numbers(value, name=""):
    """Return (field name, number) for each number in a JSON value."""
    if isinstance(value, dict):
        return [pair for key, member in value.items() for pair in list_numbers(member, key)]
    if isinstance(value, list):
        return [pair for element in value for pair in list_numbers(element, name)]
    return [(name, value)] if isinstance(value, int | float) else []


def test_wall_applies_before_top_k(walled):
    assert list_ids(walled.search(HIDDEN[0]["text"], k=5)) == [passage["id"] for passage in VISIBLE]


@pytest.mark.parametrize(
    "request_filter",
    [{"client": "acme"}, {"office": "london"}, {"office": {"none_of": "paris"}}, [{"matter": {"gte": 0}}]],
    ids=str,
)
def test_request_filter_cannot_widen_the_wall(walled, request_filter):
    assert walled.search(TEXT, filter=request_filter)["hits"] == []


def test_collapse_counts_only_visible_copies(secured, walled):
    assert [hit["copy_count"] for hit in walled.search(TEXT, collapse=True)["hits"]] == [5]
    assert secured.admin.search(TEXT, collapse=True)["hits"][0]["copy_count"] == 55


def test_paging_ends_with_the_visible_passages(secured, walled):
    first_page = walled.search(TEXT, k=3)
    last_page = walled.search(TEXT, k=3, cursor=first_page["next_cursor"])
    assert len(last_page["hits"]) == 2 and last_page["next_cursor"] is None
    admin_cursor = secured.admin.search(TEXT, k=1)["next_cursor"]
    assert list_ids(walled.search(TEXT, cursor=admin_cursor)) == [passage["id"] for passage in VISIBLE]


def test_get_treats_hidden_passage_as_unknown(walled):
    unknown_message = walled.send_request("GET", "/v1/passages/hidden-x").expect_error(404)
    for index in range(len(HIDDEN_METADATA)):
        message = walled.send_request("GET", f"/v1/passages/hidden-{index}").expect_error(404)
        assert message == unknown_message.replace("hidden-x", f"hidden-{index}")


def test_writes_cannot_change_or_create_hidden_passages(secured, walled):
    visible_body = {"text": "changed", "metadata": {"office": "paris"}}
    walled.send_request("PUT", "/v1/passages/hidden-0", visible_body).expect_error(403)
    walled.send_request("DELETE", "/v1/passages/hidden-1").expect_error(403)
    walled.send_request(
        "PUT", "/v1/passages/new", {"text": "new", "metadata": {"office": "london"}}
    ).expect_error(403)
    lines = [
        {"id": "hidden-2"} | visible_body,
        {"id": "hidden-3", "delete": True},
        {"id": "new", "text": "new"},
        VISIBLE[0],
    ]
    response = walled.send_request("POST", "/v1/bulk", encode_json_lines(lines))
    assert [(error["line"], error["status"]) for error in response.expect_json()["errors"]] == [
        (1, 403),
        (2, 403),
        (3, 403),
    ]
    assert b"acme" not in response.body and b"Secret" not in response.body
    for passage in HIDDEN[:4]:
        assert secured.admin.get_passage(passage["id"])["text"] == passage["text"]
    secured.admin.send_request("GET", "/v1/passages/new").expect_error(404)


@pytest.mark.parametrize("index", range(len(HIDDEN_METADATA)))
def test_writes_obey_every_spelling_of_a_denied_value(walled, index):
    walled.send_request("DELETE", f"/v1/passages/hidden-{index}").expect_error(403)
    walled.send_request("PUT", "/v1/passages/new", {"text": TEXT} | HIDDEN_METADATA[index]).expect_error(403)


@pytest.mark.parametrize(
    "walls",
    [
        '"deny": {"client": "acme", "client": "other"}',
        '"deny": {"client": "acme"}, "deny": {"matter": 7}',
        '"deny": {"client": []}',
        '"deny": {"client": null}',
        '"deny": {"client": {"any_of": ["acme"]}}',
        '"deny": ["client=acme"]',
        '"allow": []',
    ],
)
def test_malformed_wall_is_refused(secured, walls):
    body = f'{{"name": "malformed", "role": "read", {walls}}}'
    secured.admin.send_request("POST", "/v1/keys", body).expect_error(400)


@pytest.mark.parametrize("value", ["acme,globex", "[acme]", "acme*", "acme and matter=7"])
def test_exclusion_that_would_accept_everything_is_refused(secured, value):
    for command in (["key", "create", "unwalled", "--role", "read", "--allow"], ["delete", "--filter"]):
        result = secured.cluster.run_command(
            *command, f"client!={value}", "--tls-directory", secured.tls_directory, check=False
        )
        assert result.returncode == 1 and "one literal value" in result.stderr


def test_deny_expression_hides_its_value_or_is_refused(secured, walled):
    def create_key(name, expression):
        flags = ["--role", "read", "--deny", expression, "--tls-directory", secured.tls_directory]
        return secured.cluster.run_command("key", "create", name, *flags, check=False)

    for index, expression in enumerate(["client = acme", 'client="acme"', "CLIENT=Acme"]):
        assert (
            secured.connect(create_key(f"reader-{index}", expression).stdout.strip()).get_passage("hidden-0")
            is None
        )
    assert 'no passage has the field "clinet"' in create_key("unknown", "clinet=acme").stderr
    assert "matches no stored passage" in create_key("misspelled", "client=amce").stderr
    assert create_key("spelled", "client=acme").stderr == ""
    for suffix in [
        "==acme",
        "=>acme",
        "~=acme",
        "!=acme",
        "=",
        "='acme'",
        "=acme,other",
        '=["acme"]',
        "=acm*",
        "=acme matter=7",
    ]:
        result = create_key("malformed", "client" + suffix)
        assert result.returncode != 0 and "--deny must be" in result.stderr, suffix


def test_count_list_and_delete_cover_only_visible_passages(secured, walled):
    assert walled.count_passages() == len(VISIBLE)
    assert walled.list_passages() == [passage | {"version": None, "shard": ANY} for passage in VISIBLE]
    walled.put_passage("deletable", TEXT, {"office": "paris", "client": "other"})
    reply = walled.send_request("POST", "/v1/delete", {"filter": {"client": ["acme", "other"]}}).expect_json()
    assert reply == {"deleted_count": 1} and secured.admin.count_passages() == len(VISIBLE + HIDDEN)
    reader = secured.connect(secured.create_key("unrestricted-reader"))
    for path in ("/v1/delete", "/v1/documents", "/v1/update"):
        reader.send_request("POST", path, {"filter": {"office": "paris"}}).expect_error(403)


def test_phrases_find_nothing_behind_the_wall(secured, walled):
    assert secured.admin.count_passages(contains=["secret"]) == len(HIDDEN) // 2
    assert walled.count_passages(contains=["secret"]) == 0
    assert walled.list_passages(contains=["secret"]) == walled.search(TEXT, contains=["secret"])["hits"] == []
    assert list_ids(walled.search(TEXT, excludes=["secret"])) == [passage["id"] for passage in VISIBLE]


def test_groups_and_distinct_values_come_from_visible_passages(walled):
    def count_values(**fields):
        return walled.send_request("POST", "/v1/count", fields).expect_json()

    assert count_values(group_by="office") == {"count": 5, "groups": [{"value": "paris", "count": 5}]}
    assert count_values(group_by="client", distinct="matter") == {"count": 0, "groups": []}


def test_delete_guard_treats_hidden_passages_as_absent(walled):
    def send_delete(search_filter):
        return walled.send_request("POST", "/v1/delete", {"filter": search_filter})

    assert 'no passage has the field "Client"' in send_delete({"Client": "other"}).expect_error(400)
    assert send_delete({"office": "LONDON"}).expect_json() == {"deleted_count": 0}


@pytest.mark.parametrize("office", ["london", "paris"], ids=["wholly_hidden", "partly_hidden"])
def test_hidden_document_cannot_be_amended_or_deleted(secured, walled, office):
    document = {"id": "contract", "text": f"{TEXT} " * 100, "office": office}
    permission = {"Wall-Removal": "allow"}
    secured.admin.send_request("POST", "/v1/documents", document, permission).expect_json()
    secured.admin.put_passage("contract#2", TEXT, {"document": "contract", "office": "london"})
    stored_passages = secured.admin.list_passages({"document": "contract"})
    for change in ({"text": TEXT}, {"text": f"{TEXT} " * 300}, {"delete": True}):
        reply = walled.send_request(
            "POST", "/v1/documents", {"id": "contract", "office": "paris"} | change
        ).expect_json()
        assert [error["status"] for error in reply["errors"]] == [403]
    assert secured.admin.list_passages({"document": "contract"}) == stored_passages
    secured.admin.send_request(
        "POST", "/v1/documents", document | {"office": "paris"}, permission
    ).expect_json()
    assert (
        walled.send_request("POST", "/v1/documents", {"id": "contract", "delete": True}).expect_json()[
            "acknowledged"
        ]
        == 1
    )
    assert secured.admin.count_passages({"document": "contract"}) == 0


@pytest.mark.parametrize("metadata", [{}, {"state": "amended"}, {"Client": "other"}])
def test_amendment_stays_behind_its_wall(secured, walled, metadata):
    for fields in ({"office": "paris", "client": "acme"}, metadata):
        document = {"id": "amended", "text": f"{TEXT} " * 100, "metadata": fields}
        assert secured.admin.send_request("POST", "/v1/documents", document).expect_json()["errors"] == []
        secured.admin.delete_passage("amended#0")
    assert secured.admin.count_passages({"document": "amended"}) > 0
    assert walled.count_passages({"document": "amended"}) == 0
    secured.admin.send_request("POST", "/v1/documents", {"id": "amended", "delete": True}).expect_json()


def test_document_read_leaves_out_hidden_passages(secured, walled):
    unknown_reply = walled.send_request("GET", "/v1/document?id=read").expect_json(404)
    secured.admin.put_passage("read#1", TEXT, {"office": "london"})
    assert walled.send_request("GET", "/v1/document?id=read").expect_json(404) == unknown_reply
    secured.admin.put_passage("read#0", TEXT, {"office": "paris"})
    page = walled.send_request("GET", "/v1/document?id=read&limit=1").expect_json()
    # The digest depends neither on hidden passages nor on versions.
    secured.admin.delete_passage("read#1")
    secured.admin.put_passage("read#0", TEXT, {"office": "paris"})
    assert page == {
        "passages": [
            {"id": "read#0", "text": TEXT, "metadata": {"office": "paris"}, "version": None, "shard": ANY}
        ],
        "next_start": None,
        "digest": secured.admin.send_request("GET", "/v1/document?id=read").expect_json()["digest"],
    }
    secured.admin.send_request("POST", "/v1/documents", {"id": "read", "delete": True}).expect_json()


def test_update_neither_changes_hidden_passages_nor_hides_visible_ones(secured, walled):
    stored_passages = secured.admin.list_passages()
    body = {"filter": {"office": ["paris", "london"]}}
    for change in ({"set": {"office": "london"}}, {"remove": ["office"]}, {"set": {"Client": "ACME"}}):
        walled.send_request("POST", "/v1/update", body | change).expect_error(403)
    assert secured.admin.list_passages() == stored_passages
    for change, noted_count in (
        ({"set": {"note": 1, "office": "paris"}}, len(VISIBLE)),
        ({"remove": ["note"]}, 0),
    ):
        assert walled.send_request("POST", "/v1/update", body | change).expect_json() == {
            "updated_count": len(VISIBLE)
        }
        assert secured.admin.count_passages({"note": 1}) == noted_count


@pytest.mark.usefixtures("walled")
def test_range_names_no_undecided_value_that_the_walls_range_hides(secured):
    secured.admin.put_passage("undecided", TEXT, {"expires": "01/03/2019"}, {"Date-Order": "keep"})
    secured.admin.put_passage("decided", TEXT, {"expires": "2022-01-01"})
    client = secured.connect(secured.create_key("recent", "write", allow={"expires": {"gte": "2020-01-01"}}))
    for bound in ("2019-01-01", "2020-01-01", "2021-01-01", 2021):
        request_filter = {"expires": {"gte": bound}}
        assert client.count_passages(request_filter) == 1
        assert list_ids(client.search(TEXT, filter=request_filter)) == ["decided"]
        secured.admin.send_request("POST", "/v1/count", {"filter": request_filter}).expect_error(400)
    secured.admin.delete_passage("undecided")
    secured.admin.delete_passage("decided")


def test_audit_log_names_every_passage_of_a_large_delete(secured, walled):
    ids = [f"{index:0500}" for index in range(2500)]
    walled.load_passages(
        [{"id": passage_id, "text": TEXT, "office": "paris", "matter": 9} for passage_id in ids]
    )
    walled.send_request("POST", "/v1/delete", {"filter": {"matter": 9}}).expect_json()
    paths = sorted(secured.cluster.get_data_directory("gateway-0").glob("audit/*.jsonl"))
    records = [json.loads(line) for path in paths for line in path.read_bytes().splitlines()]
    records = [record for record in records if record.get("filter") == {"matter": 9}]
    assert [(record["key"], record["status"]) for record in records] == [("walled", 102), ("walled", 200)]
    assert sorted(records[0]["deleted_ids"] + records[1]["deleted_ids"]) == ids


def test_audit_log_spreads_a_large_bulk_write_over_bounded_lines(secured):
    ids = [f"{index:0500}" for index in range(5000)]
    client = secured.connect(secured.create_key("loader", "write"))
    client.send_bulk([{"id": passage_id, "delete": True} for passage_id in ids]).expect_json()
    paths = sorted(secured.cluster.get_data_directory("gateway-0").glob("audit/*.jsonl"))
    lines = [line for path in paths for line in path.read_bytes().splitlines() if b'"key":"loader"' in line]
    records = [record for record in map(json.loads, lines) if record["status"] != 100]
    assert max(map(len, lines)) < 2 << 20
    assert [record["status"] for record in records] == [102] * 4 + [200]
    for field, expected_ids in [("ids", ids), ("deleted_ids", ids), ("unacknowledged_ids", [])]:
        assert [passage_id for record in records for passage_id in record.get(field, [])] == expected_ids


def test_versions_do_not_reveal_the_number_of_writes(walled):
    assert walled.put_passage("visible-0", TEXT, {"office": "paris"}) is None
    assert walled.delete_passage("unknown") is None
    assert walled.get_passage("visible-0")["version"] is None
    assert {hit["version"] for hit in walled.search(TEXT)["hits"]} == {None}


def test_no_other_endpoint_reveals_content_or_counts(secured, walled):
    fault = {"kind": "scale", "shard": 0, "replica": 0, "magnitude": 0.02, "stored_fraction": 1}
    secured.admin.send_request("POST", "/v1/faults", fault).expect_json()
    paths = secured.admin.send_request("GET", "/openapi.json").expect_json()["paths"]
    readable_paths = [path for path, methods in paths.items() if "get" in methods and "{" not in path]
    assert {"/v1/cluster", "/v1/incidents", "/metrics", "/v1/keys"} <= set(readable_paths)
    for path in readable_paths:
        response = walled.send_request("GET", path)
        assert b"hidden-" not in response.body and b"Secret 0" not in response.body, path
        if path in ("/v1/cluster", "/v1/incidents"):
            counts = {
                name
                for name, _ in list_numbers(response.expect_json())
                if name.endswith(("_count", "_seconds"))
            }
            assert counts <= {"drift_alarm_count", "replica_count"}, path
        elif path in ("/v1/passage", "/v1/document"):
            walled.send_request("GET", path + "?id=hidden-0").expect_error(404)
        elif path == "/v1/schema":
            assert response.expect_json() == {"fields": []}
        elif path == "/metrics" or path.startswith("/v1/"):
            response.expect_error(403)


def test_conditions_reveal_no_version_and_no_hidden_passage(secured, walled):
    def delete_passage(passage_id, header, tag):
        return walled.send_request("DELETE", f"/v1/passages/{passage_id}", None, {header: tag})

    def get_tag(client, passage_id):
        return client.send_request("GET", f"/v1/passages/{passage_id}").headers["ETag"]

    for tag in ("*", '"0"', get_tag(secured.admin, "hidden-0")):
        messages = {
            delete_passage(name, "If-Match", tag).expect_error(412) for name in ("hidden-0", "absent")
        }
        assert len(messages) == 1
        delete_passage("hidden-0", "If-None-Match", tag).expect_error(403)

    body = {"text": "first", "metadata": {"office": "paris"}}
    first_tag = walled.send_request("PUT", "/v1/passages/edited", body).headers["ETag"]
    assert get_tag(walled, "edited") == first_tag != get_tag(secured.admin, "edited")
    delete_passage("edited", "If-Match", get_tag(secured.admin, "edited")).expect_error(412)
    edit = walled.send_request(
        "PUT", "/v1/passages/edited", body | {"text": "second"}, {"If-Match": first_tag}
    )
    delete_passage("edited", "If-Match", first_tag).expect_error(412)
    delete_passage("edited", "If-Match", edit.headers["ETag"]).expect_json()

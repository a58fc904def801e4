"""A passage is visible if every named wall whose filter matches it admits the caller."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from support.audit_log import read_audit_lines
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.walls import create_key, list_found_ids, put_wall

pytestmark = pytest.mark.xdist_group("named_walls")

TEXT = "Merger terms."
CLOSED = {"matter": "closed"}


@pytest.fixture(scope="module")
def shared_firm(start_module_cluster):
    cluster = start_module_cluster()
    refusal = cluster.client.send_request("DELETE", "/v1/walls/any")
    assert "create an admin key first" in refusal.expect_error(409)
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    secrets = {
        "ann": create_key(admin, "ann", "write", groups=["paris"]),
        "bob": create_key(admin, "bob", "write", groups=["paris", "deal team"]),
    }
    clients = {name: connect(cluster, secret, gateway_index=1) for name, secret in secrets.items()}
    return SimpleNamespace(cluster=cluster, admin=admin, admin_secret=secret, secrets=secrets, **clients)


@pytest.fixture
def firm(shared_firm):
    """The passages open and closed, and no wall."""
    admin = shared_firm.admin
    for wall in admin.send_request("GET", "/v1/walls").expect_json()["walls"]:
        admin.send_request("DELETE", f"/v1/walls/{wall['name']}").expect_json()
    admin.load_passages([{"id": passage["id"], "delete": True} for passage in admin.list_passages()])
    admin.load_passages(
        [{"id": name, "text": TEXT, "metadata": {"matter": name}} for name in ("open", "closed")]
    )
    return shared_firm


def send_put(client, passage_id, metadata, headers=None):
    return client.send_request(
        "PUT", f"/v1/passages/{passage_id}", {"text": TEXT, "metadata": metadata}, headers
    )


def test_wall_is_stored_replaced_and_deleted(firm):
    wall = {"name": "w", "filter": CLOSED, "allow_only": ["group:deal team"]}
    assert put_wall(firm.admin, "w", CLOSED, allow_only=wall["allow_only"]) == wall | {
        "unconfirmed_gateways": []
    }
    assert firm.admin.send_request("GET", "/v1/walls/w").expect_json() == wall
    assert [list_found_ids(client) for client in (firm.ann, firm.bob, firm.admin)] == [
        {"open"},
        {"open", "closed"},
        {"open", "closed"},
    ]
    put_wall(firm.admin, "w", CLOSED, deny=["key:bob"])
    assert [list_found_ids(client) for client in (firm.ann, firm.bob)] == [{"open", "closed"}, {"open"}]
    for _ in range(2):
        assert firm.admin.send_request("DELETE", "/v1/walls/w").expect_json()["deleted"]
    assert list_found_ids(firm.bob) == {"open", "closed"}
    firm.admin.send_request("GET", "/v1/walls/w").expect_error(404)
    firm.admin.send_request("DELETE", "/v1/walls/unknown").expect_error(404)
    assert [wall] in [line.get("walls") for line in read_audit_lines(firm.cluster, "root")]


def test_only_an_admin_reads_or_changes_walls(firm):
    for method, path in [("GET", ""), ("POST", ""), ("GET", "/w"), ("PUT", "/w"), ("DELETE", "/w")]:
        firm.ann.send_request(method, f"/v1/walls{path}", {} if method[0] == "P" else None).expect_error(403)


@pytest.mark.parametrize(
    ("body", "expected_text"),
    [
        ({"filter": CLOSED}, "neither"),
        ({"filter": CLOSED, "deny": [], "allow_only": []}, "both"),
        ({"filter": {}, "deny": []}, "at least one condition"),
        ({"deny": []}, "at least one condition"),
        ({"filter": CLOSED, "deny": ["ann"]}, '"ann"'),
        ({"filter": CLOSED, "deny": ["key:ann "]}, "space"),
        ({"filter": CLOSED, "deny": "key:ann"}, "list"),
        ({"filter": CLOSED, "allow": ["key:ann"]}, '"allow"'),
        ({"filter": {"mater": "closed"}, "deny": []}, '"mater"'),
        ({"filter": {"matter": {"like": 1}}, "deny": []}, '"like"'),
        ({"filter": CLOSED, "deny": [], "name": "other"}, '"other"'),
    ],
    ids=str,
)
def test_invalid_wall_is_refused(firm, body, expected_text):
    assert expected_text in firm.admin.send_request("PUT", "/v1/walls/w", body).expect_error(400)


def test_invalid_line_stores_no_wall(firm):
    line = {"name": "w", "filter": CLOSED, "deny": ["key:ann"]}
    response = firm.admin.send_request("POST", "/v1/walls", encode_json_lines([line, line]))
    assert "line 2" in response.expect_error(400)
    assert firm.admin.send_request("GET", "/v1/walls").expect_json() == {"walls": []}


def test_every_read_omits_hidden_passages(firm):
    document = {"id": "deal", "text": TEXT, "metadata": CLOSED | {"signed": "03/04/2024"}}
    firm.admin.send_request("POST", "/v1/documents", document).expect_json()
    put_wall(firm.admin, "w", CLOSED, deny=["group:paris"])
    ann = firm.ann
    assert list_found_ids(ann, contains="merger terms") == {"open"}
    assert list_found_ids(ann, filter=CLOSED) == set()
    assert [hit["copy_count"] for hit in ann.search(TEXT, collapse=True)["hits"]] == [1]
    assert [(passage["id"], passage["version"]) for passage in ann.list_passages()] == [("open", None)]
    assert (ann.count_passages(), ann.count_passages(match="merger")) == (1, 1)
    assert b"closed" not in ann.send_request("POST", "/v1/count", {"group_by": "matter"}).body
    assert ann.get_passage("closed") is None
    ann.send_request("GET", "/v1/document?id=deal").expect_error(404)
    ann.send_request("GET", "/metrics").expect_error(403)
    # The error would quote the hidden date.
    undecided = {"filter": {"signed": {"gte": "2024-04-01"}}}
    firm.admin.send_request("POST", "/v1/count", undecided).expect_error(400)
    assert ann.send_request("POST", "/v1/count", undecided).expect_json()["count"] == 0


@pytest.mark.parametrize("order", [1, -1], ids=["adjacent_rows", "distant_rows"])
def test_phrase_does_not_continue_into_a_hidden_passage(firm, order):
    passages = [
        {"id": "deal#0", "text": "The buyer is", "metadata": {"matter": "open"}},
        {"id": "deal#1", "text": "Falcon Holdings.", "metadata": CLOSED},
    ]
    for passage in passages[::order]:
        firm.admin.load_passages([passage])
    put_wall(firm.admin, "w", CLOSED, deny=["key:ann"])
    for expression in ['"is falcon"', '"buyer is falcon"', "buyer /3 falcon"]:
        for search_filter in (None, {"matter": "open"}):
            counts = [
                client.count_passages(search_filter, match=expression) for client in (firm.bob, firm.ann)
            ]
            assert counts == [1, 0]
        assert list_found_ids(firm.ann, match=f"buyer AND NOT ({expression})") == {"deal#0"}
    undecided = {"filter": {"matter": {"gte": 5}}, "match": "falcon"}
    assert b"closed" not in firm.ann.send_request("POST", "/v1/count", undecided).body


def test_no_write_changes_a_hidden_passage(firm):
    firm.admin.send_request(
        "POST", "/v1/documents", {"id": "deal", "text": TEXT, "metadata": CLOSED}
    ).expect_json()
    put_wall(firm.admin, "w", CLOSED, allow_only=["key:bob"])
    hidden = firm.admin.list_passages(CLOSED)
    ann = firm.ann
    for passage_id, metadata in [
        ("closed", {"matter": "open"}),
        ("closed", CLOSED),
        ("new", CLOSED),
        ("deal%239", {}),
    ]:
        send_put(ann, passage_id, metadata, {"Wall-Removal": "allow"}).expect_error(403)
    ann.send_request("DELETE", "/v1/passages/closed").expect_error(403)
    ann.send_request("DELETE", "/v1/passages/closed", headers={"If-Match": "*"}).expect_error(412)
    reply = ann.send_request("POST", "/v1/documents", {"id": "deal", "delete": True}).expect_json()
    assert reply["errors"][0]["status"] == 403
    both = {"filter": {"matter": ["open", "closed"]}, "confirm": True}
    ann.send_request("POST", "/v1/update", both | {"set": CLOSED}).expect_error(403)
    assert ann.send_request("POST", "/v1/update", both | {"set": {"note": 1}}).expect_json() == {
        "updated_count": 1
    }
    assert ann.send_request("POST", "/v1/delete", both).expect_json() == {"deleted_count": 1}
    assert firm.admin.list_passages() == hidden


def test_common_phrase_omits_hidden_passages(firm):
    passages = [
        {"id": f"p{index}", "text": TEXT, "metadata": {"matter": ["open", "closed"][index % 2]}}
        for index in range(6000)
    ]
    firm.admin.load_passages(passages)
    put_wall(firm.admin, "w", CLOSED, deny=["key:ann"])
    assert firm.ann.count_passages(contains="merger terms") == 3001


def test_lines_of_one_id_keep_their_order(firm):
    put_wall(firm.admin, "w", CLOSED, deny=["key:ann"])
    lines = [
        {"id": "open", "text": f"Draft {index}.", "metadata": {"matter": f"m{index % 3}"}}
        for index in range(7)
    ]
    reply = firm.ann.send_bulk(
        [*lines, {"id": "closed", "delete": True}, {"id": "new", "text": TEXT}]
    ).expect_json()
    assert (reply["acknowledged"], [error["status"] for error in reply["errors"]]) == (8, [403])
    assert firm.ann.get_passage("open")["text"] == "Draft 6."


def test_concurrent_changes_of_a_wall_field_all_succeed(firm):
    put_wall(firm.admin, "w", CLOSED, deny=["key:ann"])

    def move_passage(index):
        return send_put(
            connect(firm.cluster, firm.secrets["ann"]), "open", {"matter": f"m{index % 4}"}
        ).status

    with ThreadPoolExecutor(4) as executor:
        assert set(executor.map(move_passage, range(40))) == {200}


def test_write_lifts_no_wall_without_permission(firm):
    put_wall(firm.admin, "w", CLOSED, deny=["user:someone"])
    send_put(firm.bob, "closed", {}).expect_error(409)
    send_put(firm.bob, "closed", {"matter": "other"}, {"Wall-Removal": "strict"}).expect_error(409)
    send_put(firm.bob, "closed", {"matter": ["closed", "other"]}, {"Wall-Removal": "strict"}).expect_json()
    send_put(firm.bob, "open", {}).expect_json()
    send_put(firm.bob, "closed", {}, {"Wall-Removal": "allow"}).expect_json()


def test_commands_manage_walls_and_a_file_names_their_fields(firm, tmp_path):
    def run_command(*arguments, **options):
        return firm.cluster.run_command(*arguments, "--api-key", firm.admin_secret, **options)

    run_command(
        "wall", "set", "w", "--any-spelling", "matter=CLOSED", "--deny", "key:ann", "--deny", "user:x"
    )
    assert list_found_ids(firm.ann) == {"open"}
    lines = run_command("wall", "list").stdout
    assert run_command("wall", "show", "w").stdout == lines and json.loads(lines)["deny"] == [
        "key:ann",
        "user:x",
    ]
    (tmp_path / "memo.txt").write_text("The memo.")
    refusal = run_command("load", "--documents", tmp_path / "memo.txt", check=False)
    assert refusal.returncode == 1 and "matter" in refusal.stderr
    run_command("wall", "delete", "w")
    assert list_found_ids(firm.ann) == {"open", "closed"}
    (tmp_path / "walls.jsonl").write_text("\ufeff\n" + lines, newline="\r\n")
    assert run_command("wall", "load", tmp_path / "walls.jsonl").stdout == "1 walls stored\n"
    assert list_found_ids(firm.ann) == {"open"}


def test_wall_keeps_the_type_of_its_field(firm):
    firm.admin.declare_field("closing", "date", "dmy")
    for passage_id, closing in [("march", "01/03/2024"), ("january", "03/01/2024")]:
        firm.admin.put_passage(passage_id, TEXT, {"closing": closing})
    put_wall(firm.admin, "w", {"closing": {"gte": "2024-02-01"}}, deny=["key:ann"])
    assert list_found_ids(firm.ann) == {"open", "closed", "january"}
    assert "the wall w" in firm.admin.send_request("DELETE", "/v1/schema/closing").expect_error(409)


def test_many_walls_agree_with_a_model(firm):
    generator = random.Random(1)
    passages = [
        {
            "id": f"p{index}",
            "text": f"Merger terms {index}.",
            "metadata": {"matter": f"M-{generator.randrange(3000)}", "office": f"o{generator.randrange(8)}"},
        }
        for index in range(900)
    ]
    firm.admin.load_passages(passages)
    principals = ["key:ann", "key:bob", "group:paris", "group:deal team", "user:eve"]
    walls = [
        {
            "name": f"w{index}",
            "filter": {"matter": f"M-{index}"} | ({"office": ["o1", "o2", "o3"]} if index % 3 == 0 else {}),
            generator.choice(["allow_only", "deny"]): generator.sample(principals, 2),
        }
        for index in range(2500)
    ]
    assert (
        firm.admin.send_request("POST", "/v1/walls", encode_json_lines(walls)).expect_json()["acknowledged"]
        == 2500
    )
    put_wall(firm.admin, "offices", {"office": {"none_of": ["o1", "o2", "o4", "o5"]}}, deny=["key:bob"])

    def is_visible(metadata, own_principals):
        if "key:bob" in own_principals and metadata["office"] not in ("o1", "o2", "o4", "o5"):
            return False
        for wall in walls[int(metadata["matter"][2:]) :][:1]:
            is_listed = bool(own_principals & set(wall.get("deny") or wall["allow_only"]))
            if metadata["office"] in wall["filter"].get("office", metadata["office"]):
                return is_listed == ("allow_only" in wall)
        return True

    for client, own_principals in [(firm.ann, {"key:ann", "group:paris"}), (firm.bob, set(principals[1:4]))]:
        expected_ids = {
            passage["id"] for passage in passages if is_visible(passage["metadata"], own_principals)
        }
        expected_ids |= {"open", "closed"} if client is firm.ann else set()
        assert 200 < len(expected_ids) < 800
        assert list_found_ids(client) == {passage["id"] for passage in client.list_passages()} == expected_ids
        assert client.count_passages(match="merger") == len(expected_ids)
        ranking = [
            hit["id"] for hit in firm.admin.search("terms 7", k=1000)["hits"] if hit["id"] in expected_ids
        ]
        assert [hit["id"] for hit in client.search("terms 7")["hits"]] == ranking[:10]
        update = {
            "filter": {"matter": {"exists": True}},
            "set": {"reviewer": client is firm.ann},
            "confirm": True,
        }
        assert client.send_request("POST", "/v1/update", update).expect_json() == {
            "updated_count": len(expected_ids)
        }

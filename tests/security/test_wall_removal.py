"""A put does not expose a hidden passage by omitting the field that hides it."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("wall_removal")

TEXT = "The supplier shall indemnify the buyer."


@pytest.fixture(scope="module", autouse=True)
def declare_fields(secured):
    for field in ("client", "state", "embargo", "office"):
        secured.admin.declare_field(field)


@pytest.fixture(scope="module")
def walled(secured):
    walls = {
        "allow": {"state": {"none_of": "sealed"}, "embargo": {"exists": False}},
        "deny": {"client": "acme"},
    }
    secured.create_key("other-wall", deny={"client": "initech"})
    return secured.connect(secured.create_key("removal-reader", **walls))


def send_put(secured, passage_id, metadata, headers=None):
    body = {"text": "changed", "metadata": metadata}
    return secured.admin.send_request("PUT", f"/v1/passages/{passage_id}", body, headers)


def test_reload_after_update_leaves_passage_hidden(secured, walled):
    passages = [{"id": f"reload-{index}", "text": TEXT, "metadata": {"matter": index}} for index in range(3)]
    secured.admin.load_passages(passages)
    update = {"filter": {"matter": 1}, "set": {"client": "acme"}}
    secured.admin.send_request("POST", "/v1/update", update).expect_json()

    reply = secured.admin.send_request("POST", "/v1/bulk", encode_json_lines(passages)).expect_json()
    assert [(error["line"], error["status"]) for error in reply["errors"]] == [(2, 409)]
    assert reply["acknowledged"] == 2
    walled.send_request("GET", "/v1/passages/reload-1").expect_error(404)


@pytest.mark.parametrize(
    "metadata",
    [
        {"client": "acme"},
        {"Client": ["x", "ACME"]},
        {"client": "initech"},
        {"state": "sealed"},
        {"embargo": 1},
    ],
    ids=str,
)
def test_put_must_repeat_the_field_that_hides_the_passage(secured, walled, metadata):
    secured.admin.send_request("DELETE", "/v1/passages/hidden").expect_json()
    secured.admin.put_passage("hidden", TEXT, metadata, {"Wall-Removal": "allow"})
    assert "wall" in send_put(secured, "hidden", {}).expect_error(409)
    assert secured.admin.get_passage("hidden")["text"] == TEXT

    send_put(secured, "hidden", metadata).expect_json()
    send_put(secured, "hidden", dict.fromkeys(metadata)).expect_error(409)
    send_put(secured, "hidden", dict.fromkeys(metadata), {"Wall-Removal": "allow"}).expect_json()
    assert walled.get_passage("hidden")["text"] == "changed"


def test_put_must_name_the_spelling_of_the_field_that_hides_the_passage(secured, walled):
    secured.admin.put_passage("respelled", TEXT, {"client": "pending", "Client": "acme"})
    for value in ("pending", "initech", None):
        send_put(secured, "respelled", {"client": value}).expect_error(409)
    send_put(secured, "respelled", {"client": "acme"}).expect_json()
    assert walled.get_passage("respelled") is None


def test_put_drops_a_field_that_hides_nothing(secured, walled):
    secured.admin.put_passage("visible", TEXT, {"client": "globex"})
    send_put(secured, "visible", {"type": "lease"}).expect_json()
    assert walled.get_passage("visible")["metadata"] == {"type": "lease"}


def test_header_allows_the_removal(secured, walled):
    secured.admin.put_passage("allowed", TEXT, {"client": "acme"})
    assert "Wall-Removal" in send_put(secured, "allowed", {}, {"Wall-Removal": "yes"}).expect_error(400)
    send_put(secured, "allowed", {}, {"Wall-Removal": "allow"}).expect_json()
    assert walled.get_passage("allowed")["text"] == "changed"


def test_wall_of_a_revoked_key_refuses_nothing(secured):
    secured.create_key("temporary-wall", deny={"office": "rome"})
    secured.admin.put_passage("revoked", TEXT, {"office": "rome"})
    send_put(secured, "revoked", {}).expect_error(409)
    secured.admin.send_request("DELETE", "/v1/keys/temporary-wall").expect_json()
    send_put(secured, "revoked", {}).expect_json()


def test_gateway_that_missed_a_new_wall_does_not_remove_it(private_secured):
    secured, cluster = private_secured, private_secured.cluster
    lagging_client = secured.connect(secured.admin_secret, gateway_index=1)
    wait_until(lambda: lagging_client.send_request("GET", "/v1/keys").status == 200, "the key is known")
    secured.admin.put_passage("hidden", TEXT, {"client": "acme"})
    cluster.pause_processes("gateway-1")
    secured.create_key("new-wall", deny={"client": "acme"})
    with ThreadPoolExecutor() as executor:
        put = executor.submit(lagging_client.send_request, "PUT", "/v1/passages/hidden", {"text": "changed"})
        time.sleep(0.1)  # The request waits in the gateway's socket.
        cluster.resume_processes("gateway-1")
    put.result().expect_error(409, 503)
    assert secured.admin.get_passage("hidden")["metadata"] == {"client": "acme"}


def test_put_logs_no_long_list_of_walled_values(private_secured):
    secured = private_secured
    for field in ("client", "matter"):
        secured.admin.declare_field(field)
    for index in range(10):
        denied_values = [secrets.token_hex(20) for _ in range(2000)]
        secured.create_key(f"wall-{index}", deny={"client": denied_values})
    secured.create_key("short-wall", deny={"client": "acme", "matter": 7})

    def get_log_bytes():
        paths = (secured.cluster.get_data_directory("node-0") / "database").glob("*.log")
        return sum(path.stat().st_size for path in paths)

    initial_bytes = get_log_bytes()
    for index in range(10):
        secured.admin.put_passage(f"new-{index}", TEXT)
    assert 0 < get_log_bytes() - initial_bytes < 100_000  # The walls have over 800,000 bytes.

    for metadata in ({"Client": "ACME"}, {"client": denied_values[-1]}):
        secured.admin.put_passage("stored", TEXT, metadata | {"matter": 8}, {"Wall-Removal": "allow"})
        send_put(secured, "stored", {"matter": 8}).expect_error(409)
        send_put(secured, "stored", metadata).expect_json()


def test_long_deny_list_refuses_no_put_that_exposes_nothing(private_secured):
    private_secured.admin.declare_field("client")
    private_secured.create_key("long-wall", deny={"client": [f"client-{index}" for index in range(2000)]})
    private_secured.admin.put_passage("stored", TEXT, {"client": "globex"})
    assert send_put(private_secured, "stored", {}).status == 200

    stored = [
        {"id": f"bulk-{index}", "text": TEXT, "metadata": {"client": f"client-{index}"}}
        for index in range(1500, 2500)
    ]
    private_secured.admin.load_passages(stored)
    lines = [{"id": each["id"], "text": "changed"} for each in stored]
    for value in ("client-7", "globex"):
        lines += [
            {"id": value, "text": TEXT, "metadata": {"client": value}},
            {"id": value, "text": "changed"},
        ]
    errors = private_secured.admin.send_bulk(lines).expect_json()["errors"]
    assert [(error["line"], error["status"]) for error in errors] == [
        (line, 409) for line in [*range(1, 501), 1002]
    ]


def test_long_deny_list_refuses_no_put_after_a_delete_in_the_same_request(private_secured):
    values = [f"value-{index}" for index in range(2000)]
    for field in ("client", "office"):
        private_secured.admin.declare_field(field)
        private_secured.create_key(f"{field}-wall", deny={field: values})
    private_secured.admin.put_passage("stored", TEXT, {"client": "globex"})
    lines = [
        {"id": "stored", "delete": True},
        {"id": "stored", "text": TEXT, "metadata": {"office": "rome"}},
        {"id": "stored", "text": "changed"},
    ]
    assert private_secured.admin.send_bulk(lines).expect_json()["errors"] == []

"""A put does not expose a hidden passage by omitting the field that hides it."""

import pytest
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("wall_removal")

TEXT = "The supplier shall indemnify the buyer."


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
def test_put_must_name_the_field_that_hides_the_passage(secured, walled, metadata):
    secured.admin.send_request("DELETE", "/v1/passages/hidden").expect_json()
    secured.admin.put_passage("hidden", TEXT, metadata)
    assert "wall" in send_put(secured, "hidden", {}).expect_error(409)
    assert secured.admin.get_passage("hidden")["text"] == TEXT

    send_put(secured, "hidden", metadata).expect_json()
    send_put(secured, "hidden", dict.fromkeys(metadata)).expect_json()
    assert walled.get_passage("hidden")["text"] == "changed"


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

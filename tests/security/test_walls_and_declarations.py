"""A wall and a declaration of its field check each other, and neither shows what the wall hides."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.audit_log import read_audit_lines
from support.keys import connect, create_admin_key
from support.waiting import wait_until
from support.walls import create_key, put_wall

RECENT = {"signed": {"gte": "2024-03-01"}}


def overtake_with_declaration(cluster, request, intent_field):
    """Return the admin and the response to request, between whose binding and commit `signed` is declared again."""
    secret = create_admin_key(cluster.client, "root")
    admin, other_admin = connect(cluster, secret), connect(cluster, secret, gateway_index=1)
    admin.declare_field("signed", "date", "dmy")
    with ThreadPoolExecutor(1) as executor:
        cluster.pause_processes("controller-0")
        future = executor.submit(admin.send_request, *request)
        wait_until(
            lambda: any(intent_field in line for line in read_audit_lines(cluster, "root")),
            "the wall has its types",
        )
        wait_until(
            lambda: (
                other_admin.send_request("PUT", "/v1/schema/signed", {"type": "date", "format": "mdy"}).status
                == 200
            ),
            "the field is declared",
        )
        cluster.resume_processes("controller-0")
        return admin, future.result()


def test_wall_that_a_declaration_overtakes_is_not_acknowledged(start_cluster):
    request = ("PUT", "/v1/walls/recent", {"filter": RECENT, "deny": ["key:ann"]})
    admin, response = overtake_with_declaration(start_cluster(controllers=1), request, "walls")
    response.expect_error(503)
    wait_until(lambda: admin.send_request(*request).status == 200, "the retry succeeds")
    stored = admin.send_request("GET", "/v1/walls/recent").expect_json()
    assert stored["field_types"]["signed"]["format"] == "mdy"


def test_key_that_a_declaration_overtakes_gets_no_secret(start_cluster):
    request = ("POST", "/v1/keys", {"name": "ann", "role": "read", "allow": RECENT})
    _, response = overtake_with_declaration(start_cluster(controllers=1), request, "created_key")
    response.expect_error(409, 503)  # The second if the controller's pause has outlasted the request.
    assert "secret" not in response.parse_json()


def test_declaration_error_and_unknown_field_check_show_no_hidden_passage(start_cluster):
    cluster = start_cluster()
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    admin.put_passage("falcon-offer", "The offer.", {"client": "falcon", "price": "forty million"})
    walled_admin = connect(cluster, create_key(admin, "bob", "admin"))
    put_wall(admin, "falcon", {"client": "falcon"}, deny=["key:bob"])
    declaration = ("PUT", "/v1/schema/price", {"type": "number"})
    assert "forty million" in admin.send_request(*declaration).expect_error(400)
    message = walled_admin.send_request(*declaration).expect_error(400)
    assert "falcon-offer" not in message and "forty million" not in message
    for request in [
        ("PUT", "/v1/walls/price", {"filter": {"price": 1}, "deny": ["key:eve"]}),
        ("POST", "/v1/keys", {"name": "eve", "role": "read", "deny": {"price": 1}}),
    ]:
        assert "no passage has the field" in walled_admin.send_request(*request).expect_error(400)


@pytest.mark.long
def test_wall_is_stored_while_shard_0_is_down(start_cluster):
    cluster = start_cluster(shards=3, nodes=3, replicas=1)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    create_key(admin, "bob")
    admin.declare_field("client")
    admin.put_passage("bid", "Terms.", {"client": "acme"})
    cluster.kill_processes(admin.get_cluster_state()["shards"][0]["replicas"][0]["node"])
    wall = {"filter": {"client": "acme"}, "deny": ["key:bob"]}
    assert admin.send_request("PUT", "/v1/walls/acme", wall).status == 200

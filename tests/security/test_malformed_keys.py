"""A key whose wall does not parse ends no process."""

import base64
import contextlib
import hashlib
import json

import pytest
from support.client import Client, encode_json_lines
from support.etcd import encode_varint, run_etcdctl
from support.keys import connect, create_admin_key
from support.secured import create_member_context
from support.text_packs import parse_fields
from support.waiting import wait_until

# Each part parses, and their combination exceeds the depth of 32.
DEEP_DENY = '{"client":' + "[" * 30 + '"acme"' + "]" * 30 + "}"
ALLOW = '{"office":"paris"}'

pytestmark = pytest.mark.xdist_group("malformed_keys")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(controllers=1)


@pytest.fixture(scope="module")
def admin(cluster):
    return connect(cluster, create_admin_key(cluster.client, "root"))


def encode_record(fields):
    """Return the protobuf message whose integers and byte strings are in fields, by their numbers."""
    return b"".join(
        encode_varint(number << 3) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def read_from_etcd(cluster, key):
    return base64.b64decode(
        json.loads(run_etcdctl(cluster, "get", key, "--write-out=json"))["kvs"][0]["value"]
    )


def store_in_etcd(cluster, entries):
    url = f"https://{cluster.get_process('etcd-0')['address']}"
    with contextlib.closing(Client(url, 30, ssl_context=create_member_context(cluster))) as client:
        for key, value in entries.items():
            body = {"key": base64.b64encode(key.encode()).decode(), "value": base64.b64encode(value).decode()}
            client.send_request("POST", "/v3/kv/put", body).expect_json()


def test_import_refuses_a_legacy_wall_that_does_not_parse(admin):
    key = {"name": "imported", "role": "read", "allow": json.loads(ALLOW), "deny": json.loads(DEEP_DENY)}
    key |= {"revoked": False, "secret_sha256": "0" * 64}
    response = admin.send_request("POST", "/v1/import/keys", encode_json_lines([key]))
    assert "key 1: its wall does not parse" in response.expect_error(400)


def test_stored_key_that_does_not_parse_is_disabled_and_named(cluster, admin):
    walls = {
        "deep": {5: ALLOW.encode(), 6: DEEP_DENY.encode(), 15: 2},
        "truncated": {6: b'{"client":', 15: 2},
        "types": {5: ALLOW.encode(), 15: 5, 20: b"[]"},
    }
    # A key of an earlier generation than the admin's would be revoked.
    shared_fields = {
        1: 3,
        3: 1,
        8: 2**52,
        90: parse_fields(read_from_etcd(cluster, "/driftless/keys/root"))[90],
    }
    entries = {
        f"/driftless/keys/{name}": encode_record(
            shared_fields | {2: name.encode(), 4: hashlib.sha256(name.encode()).digest()} | wall
        )
        for name, wall in walls.items()
    }
    store_in_etcd(cluster, entries | {"/driftless/keys-revision": b"changed"})

    def has_disabled_keys():
        keys = admin.send_request("GET", "/v1/keys").parse_json().get("keys", [])
        return {key["name"] for key in keys if "disabled_reason" in key and "converting" not in key} == set(
            walls
        )

    wait_until(has_disabled_keys, "the keys are disabled")
    for name in walls:
        message = connect(cluster, name).send_request("POST", "/v1/count", {}).expect_error(401)
        assert f'"{name}" is disabled, because its wall does not parse' in message
    assert all(map(cluster.is_running, cluster.list_names("controller", "gateway", "node")))

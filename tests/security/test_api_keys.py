"""Roles, revocation and the audit log."""

import shutil
import time
from datetime import UTC, datetime, timedelta

import pytest
from support.audit_log import read_audit_lines
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("api_keys")

SEARCH = ("POST", "/v1/search", {"query": "audit rights"})
REQUESTS_BY_ROLE = {
    "read": [SEARCH, ("GET", "/v1/passages/a"), ("GET", "/v1/cluster"), ("GET", "/metrics")],
    "write": [
        ("PUT", "/v1/passages/a", {"text": "audit"}),
        ("DELETE", "/v1/passages/b"),
        ("POST", "/v1/bulk", {"id": "c", "text": "audit"}),
    ],
    "admin": [
        ("GET", "/v1/keys"),
        ("POST", "/v1/keys", {}),
        ("DELETE", "/v1/keys/x"),
        ("POST", "/v1/faults", {}),
    ],
}
ROLES = list(REQUESTS_BY_ROLE)


@pytest.mark.parametrize("secret", [None, "dl_wrong"])
def test_request_without_valid_key_is_refused(secured, secret):
    client = secured.connect(secret)
    for request in sum(REQUESTS_BY_ROLE.values(), []):
        client.send_request(*request).expect_error(401)
    client.send_request("GET", "/readyz").expect_json()


@pytest.mark.smoke
@pytest.mark.parametrize("role", ROLES)
def test_role_includes_only_lower_roles(secured, role):
    client = secured.connect(secured.create_key(f"role-{role}", role), gateway_index=1)
    for required_role, requests in REQUESTS_BY_ROLE.items():
        for request in requests:
            status = client.send_request(*request).status
            assert status in ([403] if ROLES.index(role) < ROLES.index(required_role) else [200, 400, 404]), (
                request
            )


@pytest.mark.parametrize(
    ("definition", "status", "expected_text"),
    [
        ({"name": "a b", "role": "read"}, 400, "name"),
        ({"name": "a", "role": "owner"}, 400, "role"),
        ({"name": "a", "role": "read", "denny": {"client": "x"}}, 400, "denny"),
        ({"name": "a", "role": "read", "deny": {"year": {"gt": 1}}}, 400, "year"),
        ({"name": "a", "role": "admin", "deny": {"client": "x"}}, 400, "admin"),
        ({"name": "root", "role": "read"}, 409, "root"),
    ],
    ids=str,
)
def test_bad_key_definition_is_refused(secured, definition, status, expected_text):
    assert expected_text in secured.admin.send_request("POST", "/v1/keys", definition).expect_error(status)


def test_commands_create_list_and_revoke_a_key(secured):
    credentials = ("--api-key", secured.admin_secret, "--ca-file", secured.tls_directory / "ca.crt")
    secured.admin.declare_field("year", "date")
    secured.admin.declare_field("client")
    walls = ("--allow", "year>=2020", "--deny", "client=a", "--deny", "client=b")
    secret = secured.cluster.run_command(
        "key", "create", "ann", "--role", "read", *walls, *credentials
    ).stdout.strip()
    listing = secured.cluster.run_command("key", "list", *credentials).stdout
    assert 'allow {"year":{"gte":"2020"}}  deny {"client":["a","b"]}' in listing and secret not in listing
    clients = [secured.connect(secret, index) for index in range(2)]
    assert [client.send_request(*SEARCH).status for client in clients] == [200, 200]
    secured.cluster.run_command("key", "revoke", "ann", *credentials)
    assert [client.send_request(*SEARCH).status for client in clients] == [401, 401]


def test_audit_log_records_key_query_space_and_ids(secured):
    secured.admin.put_passage('quoted "id"\n', "audit rights of the buyer")
    client = secured.connect(secured.create_key("audited"))
    query = 'audit\n{"key": "forged"}'
    answer = client.search(query)
    client.send_request("DELETE", "/v1/passages/a").expect_error(403)
    search, refusal = read_audit_lines(secured.cluster, "audited")
    assert (search["query"], search["space"], search["status"]) == (query, answer["space"], 200)
    assert search["ids"] == [hit["id"] for hit in answer["hits"]] and search["ids"]
    assert (refusal["method"], refusal["path"], refusal["status"]) == ("DELETE", "/v1/passages/a", 403)


def test_audit_log_records_the_ids_of_a_bulk_request(secured):
    secured.admin.declare_field("client")
    client = secured.connect(secured.create_key("loader", "write", deny={"client": "acme"}))
    walled_line = {"id": "walled", "text": "venue", "metadata": {"client": "acme"}}
    client.send_bulk([{"id": 'put "1"', "text": "venue"}, {"id": "old", "delete": True}, walled_line, {}])
    *intents, line = read_audit_lines(secured.cluster, "loader")
    for field, expected_ids in [("intended_puts", ['put "1"']), ("intended_deletes", ["old"])]:
        assert [passage_id for intent in intents for passage_id in intent[field]] == expected_ids
    assert line["ids"] == ['put "1"', "old", "walled"]
    assert (line["deleted_ids"], line["unacknowledged_ids"]) == (["old"], ["walled"])


def test_audit_file_is_created_again_after_its_removal(secured):
    client = secured.connect(secured.create_key("shipped"))
    for path in (secured.cluster.get_data_directory("gateway-0") / "audit").iterdir():
        path.unlink()
    wait_until(
        lambda: client.search("audit") and read_audit_lines(secured.cluster, "shipped"), "a search is logged"
    )


@pytest.mark.parametrize("tail", [b'{"format_version":1,"ti', bytes(9000)], ids=["prefix", "zeros"])
def test_incomplete_audit_line_does_not_corrupt_the_next(private_secured, tail):
    cluster = private_secured.cluster
    secret = private_secured.create_key("reader")
    private_secured.connect(secret).search("before")
    cluster.kill_processes("gateway-0")
    with open(max((cluster.get_data_directory("gateway-0") / "audit").iterdir()), "ab") as file:
        file.write(tail)
    cluster.start_all()
    private_secured.connect(secret).search("after")
    assert [line["query"] for line in read_audit_lines(private_secured.cluster, "reader")] == [
        "before",
        "after",
    ]


def test_answer_is_withheld_if_the_audit_log_cannot_be_written(private_secured):
    audit_directory = private_secured.cluster.get_data_directory("gateway-1") / "audit"
    audit_directory.write_text("not a directory")
    client = private_secured.connect(private_secured.admin_secret, gateway_index=1)
    assert "audit log" in client.send_request(*SEARCH).expect_error(503)
    audit_directory.unlink()
    client.send_request(*SEARCH).expect_json()


def test_only_a_search_is_answered_before_its_audit_line_is_synced(private_secured):
    audit_directory = private_secured.cluster.get_data_directory("gateway-1") / "audit"
    audit_directory.mkdir()
    today = datetime.now(UTC)
    for day in (today, today + timedelta(days=1)):
        (audit_directory / f"{day:%Y-%m-%d}.jsonl").symlink_to("/dev/null")  # It accepts writes, but no sync.
    client = private_secured.connect(private_secured.admin_secret, gateway_index=1)
    client.search("audit rights")
    # The search comes last, because it is refused only after a sync has failed.
    for request in reversed(sum(REQUESTS_BY_ROLE.values(), [])):
        assert "cannot sync its audit log" in client.send_request(*request).expect_error(503)


def test_keys_survive_a_restart_and_no_file_holds_a_secret(private_secured):
    cluster = private_secured.cluster
    kept, revoked = private_secured.create_key("kept"), private_secured.create_key("revoked")
    private_secured.admin.send_request("DELETE", "/v1/keys/revoked").expect_json()
    cluster.kill_processes(*cluster.list_names())
    for path in cluster.directory.rglob("*"):
        assert not path.is_file() or kept.encode() not in path.read_bytes(), path
    shutil.rmtree(cluster.get_data_directory("gateway-0"))
    cluster.start_all()
    assert [private_secured.connect(secret).send_request(*SEARCH).status for secret in (kept, revoked)] == [
        200,
        401,
    ]


def test_keys_work_while_controllers_and_etcd_are_down(private_secured):
    cluster = private_secured.cluster
    cluster.kill_processes(*cluster.list_names("controller", "etcd"))
    time.sleep(5)  # Longer than a gateway trusts its keys without a confirmation.
    private_secured.admin.send_request(*SEARCH).expect_json()
    private_secured.connect().send_request(*SEARCH).expect_error(401)


def test_gateway_that_missed_a_revocation_refuses_the_key(private_secured):
    cluster = private_secured.cluster
    client = private_secured.connect(private_secured.create_key("leaver"), gateway_index=1)
    client.send_request(*SEARCH).expect_json()
    cluster.pause_processes("gateway-1")
    reply = private_secured.admin.send_request("DELETE", "/v1/keys/leaver").expect_json()
    assert reply["unconfirmed_gateways"] == ["gateway-1"]
    controllers = cluster.list_names("controller")
    cluster.kill_processes(*controllers)
    time.sleep(3)  # With the 2 s that the revocation waited, the promised 5 s have passed.
    cluster.resume_processes("gateway-1")
    for _ in range(40):
        client.send_request(*SEARCH).expect_error(401, 503)
        time.sleep(0.05)
    cluster.start_processes(*controllers)
    wait_until(lambda: client.send_request(*SEARCH).status == 401, "the gateway has the current keys")


def test_first_key_protects_a_loopback_cluster(start_cluster):
    cluster = start_cluster()
    client = cluster.client
    assert "admin" in client.send_request("POST", "/v1/keys", {"name": "a", "role": "read"}).expect_error(409)
    secret = client.send_request("POST", "/v1/keys", {"name": "a", "role": "admin"}).expect_json()["secret"]
    cluster.get_client(1).send_request(*SEARCH).expect_error(401)
    headers = {"Authorization": f"Bearer {secret}"}
    client.send_request(*SEARCH, headers).expect_json()
    client.send_request("DELETE", "/v1/keys/a", None, headers).expect_error(409)

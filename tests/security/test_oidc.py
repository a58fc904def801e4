"""A gateway accepts the tokens of one OpenID Connect provider."""

import base64
import contextlib
import http.client
import json
import resource
import selectors
import signal
import time
from types import SimpleNamespace

import pytest
from jwcrypto import jwk
from support.audit_log import read_audit_lines
from support.binary import run_driftless
from support.keys import connect, create_admin_key, wait_for_access_status
from support.oidc import AUDIENCE, Provider, generate_key
from support.waiting import wait_until
from support.walls import list_found_ids, put_wall

pytestmark = pytest.mark.xdist_group("oidc")

COUNT = ("POST", "/v1/count", {})


def read_subject(token):
    return json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))["sub"]


@pytest.fixture(scope="module")
def firm(start_module_cluster, tmp_path_factory):
    with Provider(tmp_path_factory.mktemp("provider")) as provider:
        provider.add_user("ann", ["deal team"])
        provider.add_user("bob")
        roles = ["--oidc-write-group=editors", "--oidc-admin-group=operators"]
        cluster = start_module_cluster(gateway_argument=provider.gateway_arguments + roles)
        cluster.client.send_request(*COUNT).expect_error(401)
        admin = connect(cluster, create_admin_key(cluster.client, "root"))
        for matter in ("open", "closed"):
            admin.put_passage(matter, "Merger terms.", {"matter": matter})
        yield SimpleNamespace(
            provider=provider, cluster=cluster, admin=admin, connect=lambda token: connect(cluster, token)
        )


def test_walls_and_the_audit_log_know_users_and_their_groups(firm):
    ann_token, bob_token = map(firm.provider.fetch_token, ["ann", "bob"])
    ann, bob = firm.connect(ann_token), firm.connect(bob_token)
    put_wall(firm.admin, "w", {"matter": "closed"}, allow_only=["group:deal team"])
    assert (list_found_ids(ann), list_found_ids(bob)) == ({"open", "closed"}, {"open"})
    subject = read_subject(ann_token)
    put_wall(firm.admin, "w", {"matter": "closed"}, deny=[f"user:{subject}"])
    assert (list_found_ids(ann), list_found_ids(bob)) == ({"open"}, {"open", "closed"})
    line = read_audit_lines(firm.cluster, f"user:{subject}")[-1]
    assert (line["user"], line["ids"]) == (subject, ["open"])
    assert json.loads(firm.cluster.run_command("count", "--api-key", ann_token).stdout) == 1


@pytest.mark.parametrize("wall_filter", [{"matter": "closed"}, {"matter": {"none_of": ["open"]}}], ids=str)
def test_token_without_groups_claim_passes_no_wall_that_denies_a_group(firm, wall_filter):
    unknown, known = (firm.connect(firm.provider.sign_token(groups=groups)) for groups in (None, []))
    put_wall(firm.admin, "w", wall_filter, deny=["group:conflicted"])
    assert (list_found_ids(unknown), list_found_ids(known)) == ({"open"}, {"open", "closed"})
    assert (unknown.count_passages(), unknown.get_passage("closed")) == (1, None)
    put_wall(firm.admin, "w", wall_filter, deny=["user:another"])
    assert list_found_ids(unknown) == {"open", "closed"}


@pytest.mark.parametrize(
    ("groups", "expected_statuses"),
    [
        (None, [200, 403, 403]),
        (["admin", "write"], [200, 403, 403]),
        ("editors", [200, 200, 403]),
        (["a", "operators"], [200, 200, 200]),
    ],
    ids=str,
)
def test_user_reads_unless_a_configured_group_grants_more(firm, groups, expected_statuses):
    client = firm.connect(firm.provider.sign_token(groups=groups, role="admin"))
    requests = [COUNT, ("DELETE", "/v1/passages/absent"), ("GET", "/v1/walls")]
    assert [client.send_request(*request).status for request in requests] == expected_statuses


@pytest.mark.parametrize(
    ("claims", "expected_text"),
    [
        ({"iss": "http://127.0.0.1:1"}, "issuer"),
        ({"aud": ["other"]}, "audience"),
        ({"aud": None}, "audience"),
        ({"exp": 1}, "expired"),
        ({"exp": None}, "expiry"),
        ({"nbf": 3e9}, "not valid yet"),
        ({"events": {"http://schemas.openid.net/event/backchannel-logout": {}}}, "claim events"),
        ({"sub": None}, "subject"),
        ({"sub": "a\tgroup:operators"}, "subject"),
        ({"groups": [7]}, "list of names"),
        ({"_claim_names": {"groups": "source"}}, "omits its groups"),
        ({"hasgroups": True}, "omits its groups"),
        ({"hasgroups": "true"}, "omits its groups"),
    ],
    ids=str,
)
def test_token_with_a_wrong_claim_is_refused(firm, claims, expected_text):
    assert expected_text in firm.connect(firm.provider.sign_token(**claims)).send_request(
        *COUNT
    ).expect_error(401)


def test_token_without_the_providers_signature_is_refused(firm):
    provider = firm.provider
    header, payload, signature = provider.sign_token(aud=["other", AUDIENCE]).split(".")
    assert firm.connect(f"{header}.{payload}.{signature}").count_passages() == 2
    public_key = base64.urlsafe_b64encode(provider.keys[0].export_to_pem()).decode()
    unsigned_header = base64.urlsafe_b64encode(b'{"alg":"none"}').decode().rstrip("=")
    for token in [
        f"{unsigned_header}.{payload}.",
        f"{header}.{provider.sign_token(sub='other').split('.')[1]}.{signature}",
        provider.sign_token(generate_key(provider.keys[0]["kid"])),
        provider.sign_token(jwk.JWK(kty="oct", k=public_key, alg="HS256", kid=provider.keys[0]["kid"])),
        "a.b.c",
        "..",
    ]:
        firm.connect(token).send_request(*COUNT).expect_error(401)


def test_accepted_token_expires(firm):
    expiry_time = time.time() + 3
    client = firm.connect(firm.provider.sign_token(exp=expiry_time))
    client.send_request(*COUNT).expect_json()
    time.sleep(max(0, expiry_time - time.time()))
    client.send_request(*COUNT).expect_error(401)


def test_first_token_of_a_new_key_is_accepted_and_retires_the_old_key(firm):
    provider = firm.provider
    old_client = firm.connect(provider.fetch_token("bob"))
    old_client.send_request(*COUNT).expect_json()
    provider.replace_keys([generate_key("second", "ES256"), *provider.keys])
    firm.connect(provider.fetch_token("bob")).send_request(*COUNT).expect_json()
    old_client.send_request(*COUNT).expect_json()

    provider.replace_keys([generate_key("third")])
    new_client = firm.connect(provider.fetch_token("bob"))
    large_request = ("POST", "/v1/count", b"{}" + b" " * 100_000)
    wait_until(lambda: new_client.send_request(*large_request).status == 200, "a large request is accepted")
    old_client.send_request(*COUNT).expect_error(401)


def test_no_valid_token_gets_a_401_while_many_requests_wait_for_new_keys(firm):
    provider, address = firm.provider, firm.cluster.urls[0].removeprefix("http://")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(contextlib.closing(http.client.HTTPConnection(address, timeout=60)))
            for _ in range(1100)
        ]
        for connection in connections:
            connection.connect()
        provider.replace_keys([generate_key("crowded"), *provider.keys])
        headers = {"Authorization": f"Bearer {provider.sign_token()}"}
        provider.process.send_signal(signal.SIGSTOP)
        try:
            for connection in connections:
                connection.request("GET", "/v1/schema", headers=headers)
            with (
                selectors.DefaultSelector() as selector
            ):  # At least one request is beyond the limit of waiters.
                for connection in connections:
                    selector.register(connection.sock, selectors.EVENT_READ)
                selector.select(60)
        finally:
            provider.process.send_signal(signal.SIGCONT)
        assert {connection.getresponse().status for connection in connections} <= {200, 429, 503}
    stranger = firm.connect(provider.sign_token(generate_key("unpublished")))
    wait_until(lambda: stranger.send_request(*COUNT).status == 401, "an invalid token gets a 401 again")


def test_known_keys_serve_while_the_provider_is_down(firm):
    provider = firm.provider
    firm.connect(provider.fetch_token("bob")).send_request(*COUNT).expect_json()
    provider.stop_process()
    try:
        refusal = firm.connect(provider.sign_token(generate_key("unknown"))).send_request(*COUNT)
        assert "cannot fetch the keys" in refusal.expect_error(503)
        firm.connect(provider.sign_token(sub="another")).send_request(*COUNT).expect_json()
    finally:
        provider.start_process()


def test_gateway_that_starts_while_the_provider_is_down_uses_its_stored_keys(start_cluster, tmp_path):
    (tmp_path / "provider").mkdir()
    with Provider(tmp_path / "provider") as provider:
        options = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1}
        cluster = start_cluster(gateway_argument=provider.gateway_arguments, **options)
        secret = create_admin_key(cluster.client, "root")
        path = cluster.get_data_directory("gateway-0") / "oidc-keys"

        def get_status(token):
            return connect(cluster, token).send_request(*COUNT).status

        def restart_gateway(change=lambda: None):
            cluster.kill_processes("gateway-0")
            change()
            cluster.start_processes("gateway-0")
            wait_for_access_status(connect(cluster, secret), 200)

        withdrawn_token = provider.sign_token()
        assert get_status(withdrawn_token) == 200
        restart_gateway(lambda: provider.replace_keys([generate_key("second")]))
        assert (get_status(withdrawn_token), get_status(provider.sign_token())) == (401, 200)

        provider.stop_process()
        restart_gateway()
        tokens = [provider.sign_token(), provider.sign_token(exp=1), withdrawn_token]
        assert list(map(get_status, [*tokens, provider.sign_token(generate_key("second"))])) == [
            200,
            401,
            503,
            503,
        ]

        restart_gateway(
            lambda: path.write_bytes(path.read_bytes().replace(b"token_endpoint", b"token_endpoinT"))
        )
        assert get_status(provider.sign_token()) == 503


@pytest.mark.parametrize("wall_filter", [{"matter": "closed"}, {"matter": {"none_of": ["open"]}}], ids=str)
def test_deny_knows_the_other_names_of_a_user_and_allow_only_does_not(firm, wall_filter):
    access = firm.connect(firm.provider.sign_token(sub="eve@example.com", uid="00u4f7"))
    identity = firm.connect(firm.provider.sign_token(sub="00u4f7", preferred_username="eve@example.com"))
    other = firm.connect(firm.provider.sign_token(sub="max@example.com", uid="00u9c1"))

    def list_readers(**principals):
        put_wall(firm.admin, "w", wall_filter, **principals)
        readers = [client for client in (access, identity, other) if "closed" in list_found_ids(client)]
        assert readers == [client for client in (access, identity, other) if client.get_passage("closed")]
        return readers

    assert list_readers(deny=["user:00u4f7"]) == list_readers(deny=["user:eve@example.com"]) == [other]
    assert list_readers(allow_only=["user:00u4f7"]) == [identity]


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["--oidc-issuer=http://provider.invalid", "--oidc-audience=a"], "https"),
        (["--oidc-issuer=http://127.0.0.1:1"], "--oidc-audience"),
    ],
)
def test_unsafe_configuration_is_refused(tmp_path, arguments, expected_text):
    addresses = ["--listen=127.0.0.1:0", "--rpc-listen=127.0.0.1:0", "--controllers=127.0.0.1:1"]
    result = run_driftless(
        "gateway", "--name=g", "--data-directory", tmp_path, *addresses, *arguments, check=False
    )
    assert result.returncode != 0 and expected_text in result.stderr

"""A cluster whose only credentials are the tokens of a provider keeps its walls closed."""

from support.binary import BINARY
from support.keys import connect, create_admin_key
from support.oidc import Provider
from support.releases import set_binary, start_previous_cluster
from support.waiting import wait_until
from support.walls import list_found_ids, put_wall

ADMIN_ARGUMENT = "--oidc-admin-group=operators"


def create_wall(cluster, provider):
    admin = connect(cluster, provider.sign_token(groups=["operators"]))
    wait_until(lambda: admin.send_request("GET", "/v1/walls").status == 200, "the token is accepted")
    admin.put_passage("bid", "Merger terms.", {"matter": "falcon"})
    put_wall(admin, "w", {"matter": "falcon"}, deny=["group:conflicted"])


def test_anonymous_caller_sees_no_wall_or_passage_and_creates_the_first_key(start_cluster, tmp_path):
    with Provider(tmp_path) as provider:
        cluster = start_cluster(gateway_argument=[*provider.gateway_arguments, ADMIN_ARGUMENT])
        assert cluster.client.send_request("GET", "/v1/export/keys").status == 200
        create_wall(cluster, provider)
    cluster.client.send_request("GET", "/v1/export/keys").expect_error(401)

    argv = [text for text in cluster.get_process("gateway-0")["argv"] if not text.startswith("--oidc")]
    cluster.kill_processes("gateway-0")
    cluster.update_process("gateway-0", argv=argv)
    cluster.start_processes("gateway-0")
    anonymous = connect(cluster)
    cluster.wait_for_state(lambda state: True, "the gateway serves its state")
    wait_until(lambda: anonymous.send_request("GET", "/readyz").status == 200, "the gateway is ready")
    for request in [("GET", "/v1/passages/bid"), ("POST", "/v1/list", {}), ("GET", "/v1/walls")]:
        assert "has walls" in anonymous.send_request(*request).expect_error(401)
    assert connect(cluster, create_admin_key(anonymous, "root")).get_passage("bid") is not None


def test_token_without_groups_or_with_an_alias_is_refused_until_every_node_can_deny_it(
    start_cluster, monkeypatch, tmp_path
):
    with Provider(tmp_path) as provider:
        arguments = [*provider.gateway_arguments, ADMIN_ARGUMENT]
        cluster = start_previous_cluster(start_cluster, monkeypatch, gateway_argument=arguments)
        cluster.kill_processes("gateway-0")
        set_binary(cluster, "gateway-0", BINARY)
        cluster.start_processes("gateway-0")
        cluster.wait_for_state(lambda state: True, "the gateway serves its state")
        create_wall(cluster, provider)
        response = connect(cluster, provider.sign_token()).send_request("POST", "/v1/list", {})
        assert "lacks the claim" in response.expect_error(401)
        assert list_found_ids(connect(cluster, provider.sign_token(groups=[]))) == {"bid"}

        admin = connect(cluster, provider.sign_token(groups=["operators"]))
        denied = connect(cluster, provider.sign_token(sub="eve@example.com", uid="00u4f7", groups=[]))
        put_wall(admin, "by-alias", {"matter": "falcon"}, deny=["user:00u4f7"])
        assert "user:eve@example.com too" in denied.send_request("POST", "/v1/list", {}).expect_error(401)
        put_wall(admin, "by-alias", {"matter": "falcon"}, deny=["user:00u4f7", "user:eve@example.com"])
        assert list_found_ids(denied) == set()

"""Keys of earlier releases whose walls release 0.3.0 has converted."""

import hashlib

import pytest
from support.binary import BINARY
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.releases import requires_released_binary, set_binary, start_previous_cluster
from support.waiting import wait_until

pytestmark = requires_released_binary

SECRET = "ann"


@pytest.fixture
def converted_key_client(start_small_cluster, monkeypatch):
    """Its key of release 0.2.0 allows the document mail.eml, which then excluded mail.eml/bid.pdf."""
    cluster = start_previous_cluster(start_small_cluster, monkeypatch)
    metadata = {"document": "mail.eml/bid.pdf", "document_attachment": "bid.pdf"}
    cluster.client.put_passage("bid", "The offer is 40 million.", metadata)
    admin_secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, admin_secret)
    key = {
        "name": "ann",
        "role": "read",
        "revoked": False,
        "secret_sha256": hashlib.sha256(SECRET.encode()).hexdigest(),
        "allow": {"document": "mail.eml"},
        "value_rules": 4,
    }
    admin.send_request("POST", "/v1/import/keys", encode_json_lines([key])).expect_json()
    client = connect(cluster, SECRET)
    wait_until(lambda: client.send_request("POST", "/v1/count", {}).status == 200, "the wall is converted")
    cluster.stop_all()
    for name in cluster.list_names("controller", "gateway", "node"):
        set_binary(cluster, name, BINARY)
    cluster.start_all()
    cluster.run_command("cluster", "finalize-upgrade", "--api-key", admin_secret)
    wait_until(lambda: admin.send_request("GET", "/v1/passages/bid").status == 200, "the shard is readable")
    return client


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 318: the converted key looks like a new one"
)
def test_key_converted_by_the_previous_release_sees_no_attachment(converted_key_client):
    assert converted_key_client.send_request("GET", "/v1/passages/bid").status in (401, 404)

"""A gateway of this build refuses keyed writes in the formats of the cluster's version."""

from support.keys import connect, create_admin_key
from support.releases import replace_processes, start_previous_cluster
from support.walls import create_key, put_wall

REFUSED_METADATA = [{"fee": "tbd"}, {"matter": "closed"}]


def list_refusals(client):
    """Return the statuses of a put, a document line and an update, for each of REFUSED_METADATA."""
    statuses = []
    for metadata in REFUSED_METADATA:
        body = {"text": "Draft.", "metadata": metadata}
        for request in (
            ("PUT", "/v1/passages/note", body),
            ("POST", "/v1/documents", [{"id": "lease"} | body]),
            ("POST", "/v1/update", {"filter": {"matter": "open"}, "set": metadata}),
        ):
            statuses.append(client.send_request(*request, {"Idempotency-Key": "first"}).status)
    return statuses


def test_refusals_reach_nodes_of_version_1(start_cluster, monkeypatch):
    cluster = start_previous_cluster(start_cluster, monkeypatch, shards=2, controllers=1)
    replace_processes(cluster, names=["gateway-1"])
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    admin.put_passage("note", "Signed.", {"matter": "open"})
    admin.declare_field("fee", "number")
    put_wall(admin, "closed", {"matter": "closed"}, deny=["key:ann"])
    secret = create_key(admin, "ann", "write")
    writer = connect(cluster, secret, gateway_index=1)
    assert list_refusals(writer) == [400, 400, 400, 403, 403, 403]
    # Version 1 records the refusal of an update as a cancellation, without its status.
    assert list_refusals(writer) == [400, 400, 409, 403, 403, 403]
    assert admin.get_passage("note")["text"] == "Signed."

"""Steps of the tests of named walls."""

from .keys import connect, create_admin_key


def put_wall(admin, name, wall_filter, **principals):
    return admin.send_request("PUT", f"/v1/walls/{name}", {"filter": wall_filter} | principals).expect_json()


def create_key(admin, name, role="read", **fields):
    """Return the secret."""
    return admin.send_request("POST", "/v1/keys", {"name": name, "role": role} | fields).expect_json()[
        "secret"
    ]


def list_found_ids(client, query="merger", **fields):
    answer = client.search(query, k=1000, **fields)
    assert not answer["partial"]
    return {hit["id"] for hit in answer["hits"]}


def create_admin_and_lawyer(cluster):
    """Return clients of root on gateway-0 and of the write key ann on gateway-1. Each matter has one passage."""
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    for matter in ("open", "closed"):
        admin.put_passage(matter, "Merger terms.", {"matter": matter})
    return admin, connect(cluster, create_key(admin, "ann", "write"), gateway_index=1)

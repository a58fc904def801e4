"""A key with a wall gets no progress, because that is a fraction of a count that includes hidden passages."""

from support.keys import connect, create_admin_key
from support.waiting import wait_until


def test_walled_key_gets_no_progress_of_a_repair(start_cluster, sample_passages):
    cluster = start_cluster(shards=1)
    cluster.client.load_passages(sample_passages)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    admin.declare_field("client")
    body = {"name": "walled", "role": "read", "deny": {"client": "acme"}}
    walled = connect(cluster, admin.send_request("POST", "/v1/keys", body).expect_json()["secret"])

    def observe_repair(client):
        admin.inject_fault(kind="scale", shard=0, stored_fraction=1)
        return client.get_cluster_state()["shards"][0]["replicas"][0].get("repair")

    assert wait_until(lambda: observe_repair(admin), "a repair is listed")["progress"] is not None
    assert wait_until(lambda: observe_repair(walled), "a repair is listed")["progress"] is None

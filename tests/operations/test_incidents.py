"""The history of drift incidents."""

import pytest
from support.waiting import wait_until


def list_incidents(client, query=""):
    return client.send_request("GET", "/v1/incidents" + query).expect_json()["incidents"]


def test_incidents_survive_kill_of_every_process(loaded_cluster):
    client = loaded_cluster.client
    for alarm_count, shard in enumerate([1, 2], start=1):
        client.inject_fault(kind="weights", shard=shard, replica=0, magnitude=0.05, stored_fraction=1)
        wait_until(
            lambda count=alarm_count: (
                sum(bool(item["repaired_unix_ms"]) for item in list_incidents(client)) == count
            ),
            "the drift is repaired",
        )
    incidents = list_incidents(client)
    assert [(incident["shard"], incident["process"]) for incident in incidents] == [
        (2, "node-0"),
        (1, "node-0"),
    ]
    assert list_incidents(client, "?limit=1") == incidents[:1]
    assert list_incidents(client, "?shard=1") == incidents[1:]

    loaded_cluster.kill_processes(*loaded_cluster.list_names())
    loaded_cluster.start_all()
    assert list_incidents(client) == incidents
    assert client.get_cluster_state()["drift_alarm_count"] == 2


@pytest.mark.parametrize("query", ["shard=4", "limit=0", "limit=x", "node=1"])
def test_bad_parameter_is_named(start_cluster, query):
    response = start_cluster(nodes=1).client.send_request("GET", "/v1/incidents?" + query)
    assert response.status == 400 and query.split("=")[0].encode() in response.body

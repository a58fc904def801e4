"""The retry of a change by filter is not refused while the start of its first attempt can still commit."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from support.client import CONNECTION_ERRORS, Client

MATCH_COUNT = 10
# The request's ID selects the shard on which a change starts. Some of these start on the delayed one.
PARTIES = [f"acme{letter}" for letter in "abcdefgh"]


def test_a_refused_retry_has_deleted_nothing(start_cluster):
    cluster = start_cluster(shards=2, nodes=6, gateways=1, controllers=1)
    client = cluster.client
    client.declare_field("party")
    client.load_passages(
        [
            {"id": f"{party}-{index}", "text": "Lease", "metadata": {"party": party}}
            for party in PARTIES
            for index in range(MATCH_COUNT)
        ]
    )
    other_document = next(passage["id"] for passage in client.list_passages({}) if passage["shard"] == 0)
    replicas = client.get_cluster_state()["shards"][1]["replicas"]
    secondary = next(replica["node"] for replica in replicas if not replica["primary"])

    def send_delete(party, timeout_s):
        with contextlib.closing(Client(cluster.urls[0], timeout_s)) as sender:
            return sender.send_request(
                "POST", "/v1/delete", {"filter": {"party": party}}, {"Idempotency-Key": party}
            )

    def retry_after_another_spelling(party):
        with contextlib.suppress(*CONNECTION_ERRORS):
            send_delete(party, 0.35)
        with contextlib.closing(Client(cluster.urls[0])) as writer:
            writer.put_passage(f"{other_document}#{PARTIES.index(party)}", "Lease", {"party": party.upper()})
        return send_delete(party, 60).status

    cluster.pause_processes(secondary)
    with ThreadPoolExecutor(len(PARTIES)) as pool:
        statuses = list(pool.map(retry_after_another_spelling, PARTIES))
    cluster.resume_processes(secondary)
    # These commit after every start that is in a log.
    client.load_passages([{"id": f"later-{index}", "text": "Lease"} for index in range(20)])
    for party, status in zip(PARTIES, statuses, strict=True):
        expected_counts = {200: [0], 400: [MATCH_COUNT]}.get(status, range(MATCH_COUNT + 1))
        assert client.count_passages({"party": party}) in expected_counts, (party, status)

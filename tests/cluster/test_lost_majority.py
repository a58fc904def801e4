"""After most of a shard's nodes are declared lost, a write still needs a majority of the configured replicas."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from support.client import Client
from support.recovery import (
    NODES,
    assert_passage_ids,
    erase_disks,
    run_unblock_command,
    wait_for_blocked_shards,
    write_passages,
)
from support.waiting import wait_until


def test_single_survivor_answers_reads_and_acknowledges_no_write(start_cluster):
    def send_request(request):
        with contextlib.closing(Client(cluster.urls[0])) as client:
            return client.send_request(*request)

    cluster = start_cluster(shards=2, controllers=1)
    expected_ids = write_passages(cluster, "old")
    document = ("POST", "/v1/documents", {"id": "lease", "text": "Signed."}, {"Idempotency-Key": "lease"})
    send_request(document).expect_json()
    expected_ids.add("lease#0")
    cluster.wait_until_verified()
    cluster.kill_processes(*NODES[1:])
    erase_disks(cluster, NODES[1:])
    run_unblock_command(cluster, *NODES[1:])
    assert_passage_ids(cluster, expected_ids)
    wait_for_blocked_shards(cluster, "blocked_reason", "only 1 of the shard's 3 replicas")
    assert "cannot commit writes: only 1" in cluster.run_command("status", check=False).stdout

    requests = [
        ("PUT", "/v1/passages/new", {"text": "Signed."}),
        ("DELETE", "/v1/passages/old0"),
        ("POST", "/v1/delete", {"filter": {"document": "lease"}, "confirm": True}),
        ("PUT", "/v1/schema/fee", {"type": "number"}),
        document,  # Its record could be of an attempt that was logged just before the loss.
    ]
    with ThreadPoolExecutor(len(requests)) as executor:
        responses = list(executor.map(send_request, requests))
    assert [response.status for response in responses] == [503] * len(requests)
    assert "only 1 of the shard's 3 replicas" in responses[0].expect_error(503)
    assert_passage_ids(cluster, expected_ids)

    cluster.start_processes(NODES[1])
    wait_until(cluster.can_write_all_shards, "two replicas accept writes")
    assert [send_request(request).status for request in requests] == [200] * len(requests)


def test_survey_of_an_update_fails_while_a_shard_lacks_its_majority(start_cluster):
    """Otherwise the update would start on the other shards, and stay half done. A dry run is only a survey."""
    cluster = start_cluster(shards=1, controllers=1)
    cluster.client.put_passage("lease", "Signed.", {"matter": "m1"})
    cluster.wait_until_verified()
    cluster.kill_processes(*NODES[1:])
    run_unblock_command(cluster, *NODES[1:])
    assert_passage_ids(cluster, {"lease"})
    body = {"filter": {"matter": "m1"}, "set": {"state": "sealed"}, "dry_run": True}
    cluster.client.send_request("POST", "/v1/update", body).expect_error(503)

"""A document write gets a 429 only if it has certainly changed nothing."""

import errno
import itertools
import json

from support.disk_faults import DiskFaults
from support.oracle import compute_shard
from support.proxy import start_proxy
from support.waiting import wait_until


def test_applied_document_with_a_lost_reply_beside_a_full_disk_gets_a_503(start_cluster):
    cluster = start_cluster(shards=2, replicas=1, nodes=2, gateways=1, controllers=1, insecure=True)
    nodes = [shard["replicas"][0]["node"] for shard in cluster.client.get_cluster_state()["shards"]]
    names = (f"lease{index}" for index in itertools.count())
    ids = [next(name for name in names if compute_shard(f"{name}#0", 2) == shard) for shard in (0, 1)]

    def send_documents(document_ids, text):
        lines = "\n".join(
            json.dumps({"id": each, "text": text, "metadata": {"t": text}}) for each in document_ids
        )
        return cluster.client.send_request("POST", "/v1/documents", lines.encode()).status

    with (
        start_proxy(cluster, nodes[0], nodes[0], "--advertise") as proxy,
        DiskFaults(cluster, nodes[1]) as faults,
    ):
        assert send_documents(ids, "Old text.") == 200
        faults.set_rule("space", "database", errno.ENOSPC)
        wait_until(lambda: send_documents(ids[1:], "Other text.") == 429, "the disk is full")

        def lose_reply(data):
            if b"New text." in data:
                proxy.on_request = lambda data: None
                proxy.lose_next_responses()

        proxy.on_request = lose_reply
        assert send_documents(ids, "New text.") == 503
        wait_until(
            lambda: cluster.client.get_passage(f"{ids[0]}#0")["text"] == "New text.",
            "the document is replaced",
        )

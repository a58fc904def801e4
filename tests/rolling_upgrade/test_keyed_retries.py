"""A keyed write applies once, whichever release and cluster version its attempts meet."""

import contextlib

from support.binary import BINARY
from support.client import CONNECTION_ERRORS, encode_json_lines
from support.keys import connect, create_admin_key
from support.releases import set_binary, start_previous_cluster
from support.waiting import wait_until
from support.walls import create_key

HIT = {"text": "Draft.", "metadata": {"signed": "03/04/2021"}, "version": 1, "distance": 5, "score": 0.5}


def send_keyed_writes(writer, name):
    """Sends the same requests at each call. They write the passages of list_written_ids(name)."""
    put = {"text": "Draft.", "metadata": {"matter": "open"}}
    headers = {"Idempotency-Key": name, "If-None-Match": '"1000000"'}
    writer.send_request("PUT", f"/v1/passages/{name}-put", put, headers).expect_json()
    lines = [
        HIT | {"id": f"{name}-hit", "group_index": 0},
        HIT | {"id": "highlighted", "highlights": [{"start": 0, "end": 5}]},
    ]
    headers = {"Idempotency-Key": name, "Date-Order": "dmy"}
    writer.send_request("POST", "/v1/bulk", encode_json_lines(lines), headers).expect_json()


def list_written_ids(name):
    return [f"{name}-put", f"{name}-hit"]


def wait_for_writes(writers):
    def can_write():
        with contextlib.suppress(*CONNECTION_ERRORS):
            return all(
                writer.send_request("DELETE", "/v1/passages/absent").status == 200 for writer in writers
            )
        return False

    wait_until(can_write, "all gateways accept writes")


def test_retry_revives_no_passage(start_cluster, monkeypatch):
    cluster = start_previous_cluster(
        start_cluster, monkeypatch, shards=1, replicas=1, nodes=1, gateways=2, controllers=1
    )
    cluster.client.declare_field("matter")
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    secret = create_key(admin, "ann", "write", deny={"matter": "closed"})
    writers = [connect(cluster, secret, gateway_index) for gateway_index in range(2)]

    def upgrade_processes(*names):
        cluster.kill_processes(*names)
        for name in names:
            set_binary(cluster, name, BINARY)
        cluster.start_processes(*names)
        wait_for_writes(writers)

    def check_retries():
        for name in ("old", "new"):
            for writer in writers:
                send_keyed_writes(writer, name)
            assert not any(map(admin.get_passage, list_written_ids(name)))

    upgrade_processes("gateway-1")
    for name, writer in zip(("old", "new"), writers, strict=True):
        send_keyed_writes(writer, name)
        for passage_id in list_written_ids(name):
            assert admin.get_passage(passage_id)
            admin.delete_passage(passage_id)
    check_retries()
    upgrade_processes("gateway-0", "node-0", "controller-0")
    wait_until(
        lambda: admin.send_request("POST", "/v1/cluster/finalize-upgrade").status == 200,
        "the upgrade is finalized",
    )
    wait_for_writes(writers)  # The node's reply tells each gateway the new version.
    check_retries()

"""Histories and races that leave a passage outside its wall."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.oracle import compute_shard
from support.proxy import delay_requests, start_proxy
from support.releases import replace_processes, start_previous_cluster
from support.waiting import wait_until
from support.walls import create_key, put_wall


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 311: a backup has no record of deletes")
def test_listing_revives_no_walled_passage_in_a_restored_cluster(start_small_cluster, tmp_path):
    source, target = start_small_cluster(), start_small_cluster()
    for passage_id in ("bid", "notice"):
        source.client.put_passage(passage_id, "Terms.", {"access": "open"})
    (tmp_path / "listing.jsonl").write_text(source.run_command("list").stdout)
    secret = create_admin_key(source.client, "root")
    admin = connect(source, secret)
    reader_secret = create_key(admin, "eve")
    put_wall(admin, "restricted", {"access": "restricted"}, deny=["key:eve"])
    admin.put_passage("bid", "Terms.", {"access": "restricted"})
    admin.delete_passage("bid")
    source.run_command("backup", tmp_path / "backup", "--api-key", secret)
    target.run_command("restore", tmp_path / "backup", "--revive-keys")
    target.run_command("load", tmp_path / "listing.jsonl", "--api-key", secret, check=False)
    assert connect(target, reader_secret).get_passage("bid") is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 309: version 1 has no conditional change")
def test_overlapping_wall_loads_hide_a_matter_before_the_finalization(start_small_cluster, monkeypatch):
    cluster = start_previous_cluster(start_small_cluster, monkeypatch, gateways=2, insecure=True)
    replace_processes(cluster)
    with (
        start_proxy(cluster, "controller-0", "gateway-1", "--controllers") as proxy,
        ThreadPoolExecutor() as executor,
    ):
        cluster.client.put_passage("offer", "The offer is 40 million.", {"matter": "falcon"})
        secret = create_admin_key(cluster.client, "root")
        reader = connect(cluster, create_key(connect(cluster, secret), "ann"))

        def load_walls(matters, gateway_index):
            walls = [
                {"name": f"wall-{index}", "filter": {"matter": matter}, "deny": ["key:ann"]}
                for index, matter in enumerate(matters)
            ]
            client = connect(cluster, secret, gateway_index)
            return client.send_request("POST", "/v1/walls", encode_json_lines(walls))

        load_walls(["falcon", "falcon"], 0).expect_json()
        # Each load lifts one wall, and relies on the other. It stores its unchanged wall first.
        with delay_requests(proxy, lambda data: b"heron" in data) as is_delayed:
            delayed_load = executor.submit(load_walls, ["falcon", "heron"], 1)
            wait_until(is_delayed.is_set, "the first load sends its changed wall")
            load_walls(["osprey", "falcon"], 0).expect_json()
        delayed_load.result()
        assert reader.get_passage("offer") is None


def make_attachment(name):
    document_id = f"mail.eml/{name}"
    metadata = {"matter": "falcon", "access": "open", "document": document_id, "document_attachment": name}
    return {"id": f"{document_id}#0", "text": "The price is 40 million.", "metadata": metadata}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1041: a gateway waits 3 s for an update")
def test_attachment_is_hidden_by_an_update_that_reaches_its_email_late(start_small_cluster):
    cluster = start_small_cluster(shards=2, nodes=2, gateways=2, insecure=True)
    email_id = "mail.eml#0"
    email_shard = compute_shard(email_id, 2)
    attachments = (make_attachment(f"{index}.txt") for index in itertools.count())
    stored, added = itertools.islice(
        (each for each in attachments if compute_shard(each["id"], 2) != email_shard), 2
    )
    email_node = cluster.client.get_cluster_state()["shards"][email_shard]["replicas"][0]["node"]
    with (
        start_proxy(cluster, email_node, email_node, "--advertise") as proxy,
        ThreadPoolExecutor() as executor,
    ):
        metadata = {"matter": "falcon", "access": "open", "document": "mail.eml"}
        passages = [{"id": email_id, "text": "See below.", "metadata": metadata}, stored]
        cluster.client.load_passages(passages)
        secret = create_admin_key(cluster.client, "root")
        admin = connect(cluster, secret)
        reader_secret = create_key(admin, "eve")
        put_wall(admin, "restricted", {"access": "restricted"}, deny=["key:eve"])
        update = {"filter": {"matter": "falcon"}, "set": {"access": "restricted", "reason": "conflict-check"}}

        def is_late_start(data):
            if b"conflict-check" not in data:
                return False
            reader = connect(cluster, reader_secret)
            return not reader.get_passage(stored["id"]) and reader.get_passage(email_id)

        # An update starts on the shard of its ID first, which must be that of the attachments.
        with delay_requests(proxy, is_late_start) as is_delayed:
            while not is_delayed.is_set():
                admin.send_bulk(passages, {"Wall-Removal": "allow"}).expect_json()
                reply = executor.submit(
                    connect(cluster, secret, 1).send_request, "POST", "/v1/update", update
                )
                wait_until(
                    lambda reply=reply: is_delayed.is_set() or reply.done(), "the update ends or is delayed"
                )
            admin.send_bulk([added])
        reply.result().expect_json()
        assert connect(cluster, reader_secret).get_passage(added["id"]) is None

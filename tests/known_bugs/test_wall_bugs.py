"""Histories and races that leave a passage outside its wall."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.proxy import delay_requests, start_proxy
from support.releases import replace_processes, start_previous_cluster
from support.waiting import wait_until
from support.walls import create_key, put_wall


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 311: a backup has no record of deletes")
def test_renamed_export_revives_no_walled_passage_in_a_restored_cluster(start_small_cluster, tmp_path):
    source, target = start_small_cluster(), start_small_cluster()
    for passage_id in ("bid", "notice"):
        source.client.put_passage(passage_id, "Terms.", {"access": "open"})
    source.run_command("backup", tmp_path / "old")
    path = (tmp_path / "old/passages-000000.jsonl.gz").rename(tmp_path / "renamed.jsonl.gz")
    secret = create_admin_key(source.client, "root")
    admin = connect(source, secret)
    reader_secret = create_key(admin, "eve")
    put_wall(admin, "restricted", {"access": "restricted"}, deny=["key:eve"])
    admin.put_passage("bid", "Terms.", {"access": "restricted"})
    admin.delete_passage("bid")
    source.run_command("backup", tmp_path / "backup", "--api-key", secret)
    target.run_command("restore", tmp_path / "backup", "--revive-keys")
    target.run_command("load", path, "--api-key", secret, check=False)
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

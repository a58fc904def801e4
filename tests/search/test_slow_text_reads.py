"""Searches whose texts are on a slow disk."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from support.client import Client
from support.preload import preload_library
from support.waiting import wait_until

PACK_PASSAGE_COUNT = 8192
SLOW_READ_S = 0.6  # As in slow_packs.c.


def test_a_slow_read_does_not_delay_the_other_searches_of_its_batch(start_cluster, monkeypatch, tmp_path):
    preload_library(monkeypatch, Path(__file__).with_name("slow_packs.c"), tmp_path)
    monkeypatch.setenv("SLOW_PACKS_PATH", str(tmp_path / "slow"))
    cluster = start_cluster(
        shards=1, replicas=1, nodes=1, gateways=1, gateway_argument=["--batch-interval-ms=200"]
    )
    cluster.client.load_passages(
        [
            {"id": f"p{index}", "text": f"Rent of unit {index} is due.", "metadata": {"unit": index}}
            for index in range(PACK_PASSAGE_COUNT + 10)
        ]
    )
    pack = cluster.get_data_directory("node-0") / "database/texts/0/000000.pack"
    wait_until(pack.exists, "the first pack is written")

    def search_unit(unit):
        with closing(Client(cluster.client.url)) as client:
            answer = client.search("rent", filter={"unit": unit}, timeout_ms=10_000)
        assert [hit["text"] for hit in answer["hits"]] == [f"Rent of unit {unit} is due."]
        return time.monotonic()

    def is_read_from_pack():
        start_time = time.monotonic()
        return search_unit(3) - start_time >= SLOW_READ_S

    (tmp_path / "slow").touch()
    # The node uses the pack only after it has synced and opened the file.
    wait_until(is_read_from_pack, "the node reads from the pack")
    with ThreadPoolExecutor(3) as pool:
        first_search = pool.submit(search_unit, 4)
        time.sleep(0.05)  # Its batch has left, so the next two wait for the same one.
        packed_end_time, unpacked_end_time = pool.map(search_unit, [5, PACK_PASSAGE_COUNT + 5])
        first_search.result()
    (tmp_path / "slow").unlink()
    assert packed_end_time - unpacked_end_time > 0.1

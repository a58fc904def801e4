"""An operator puts back a copy of a text pack."""

import pytest
from support.database_files import get_database
from support.waiting import wait_until

ERASED_IDS = [f"erased-{index}" for index in range(500)]
VERSIONS_PER_FILE = 8192
PACK_ALONE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 904: the pack's dictionary is deleted"
)


@pytest.mark.parametrize(
    "suffixes", [(".pack", ".dictionary"), pytest.param((".pack",), marks=PACK_ALONE)], ids="".join
)
def test_intact_copy_of_a_pack_is_readable_after_an_erasure(start_small_cluster, suffixes):
    """An erasure replaces a dictionary that has erased words (TextStore::choose_dictionary),
    and deletes its files. A copy of a pack from before then still names it.
    """
    cluster = start_small_cluster()
    cluster.client.load_passages(
        [{"id": each, "text": f"{each} is owed to Zanzibarco Holdings."} for each in ERASED_IDS]
        + [{"id": f"kept-{index}", "text": f"Rent {index} is due."} for index in range(VERSIONS_PER_FILE)]
    )
    directory = get_database(cluster, "node-0") / "texts/0"
    wait_until((directory / "000000.pack").exists, "the first pack is written")
    copies = {path: path.read_bytes() for path in directory.iterdir() if path.suffix in suffixes}
    cluster.client.load_passages([{"id": each, "delete": True} for each in ERASED_IDS])
    cluster.run_command("erase", "--wait")
    cluster.kill_processes("node-0")
    for path, content in copies.items():
        path.write_bytes(content)
    cluster.start_processes("node-0")
    wait_until(
        lambda: cluster.client.send_request("GET", "/v1/passages/absent").status == 404, "the node serves"
    )
    assert cluster.client.send_request("GET", "/v1/passages/kept-100").status == 200

"""A text pack of a diverged copy of the cluster is not served, and is repaired."""

import shutil

from support import text_packs
from support.database_files import get_database
from support.waiting import wait_until

PACK_VERSION_COUNT = 8192


def write_passages(cluster, prefix, count, word="due"):
    cluster.client.load_passages(
        [{"id": f"{prefix}-{index}", "text": f"Rent {index} is {word}."} for index in range(count)]
    )


def test_pack_of_another_history_is_not_served(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, replicas=3, nodes=3, gateways=1, controllers=1)
    pack_paths = [get_database(cluster, name) / "texts/0/000001.pack" for name in cluster.list_names("node")]
    directories = {name: cluster.get_data_directory(name) for name in cluster.list_names()}

    def write_second_pack(word):
        cluster.start_all()
        write_passages(cluster, "later", PACK_VERSION_COUNT, word)
        wait_until(lambda: all(path.exists() for path in pack_paths), "the second pack is written")
        cluster.stop_all()

    write_passages(cluster, "shared", PACK_VERSION_COUNT + 10)
    wait_until(
        lambda: all(path.with_name("000000.pack").exists() for path in pack_paths),
        "the first pack is written",
    )
    cluster.stop_all()
    for name, directory in directories.items():
        shutil.copytree(directory, tmp_path / name)
    write_second_pack("waived")
    foreign_contents = {path: path.read_bytes() for path in pack_paths[:2]}
    for name, directory in directories.items():
        shutil.rmtree(directory)
        (tmp_path / name).rename(directory)
    write_second_pack("payable")
    for path, content in foreign_contents.items():
        path.write_bytes(content)
    cluster.start_all()
    for index in range(20):
        assert b"waived" not in cluster.client.send_request("GET", f"/v1/passages/later-{index}").body
    wait_until(
        lambda: not any(b"waived" in row for path in pack_paths for row in text_packs.decode_rows(path)),
        "both packs are repaired",
    )
    assert cluster.client.count_passages(contains=["is payable"]) == PACK_VERSION_COUNT

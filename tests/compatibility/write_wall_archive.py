"""Stores a released binary's cluster with walled keys and a lagging replica, for test_released_walls.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_wall_archive.py ARCHIVE

While one node is down, each key tries to delete its own copy of every passage. The passages that remain are
those that the release hides from the key. The archive's copies of the model are emptied. A JSON file beside the
archive repeats the outcomes for released_filter_test.cpp.
"""

import json
import sys
import tempfile
from pathlib import Path

from support.client import Client
from support.cluster import Cluster
from support.format1_model import write_format1_model
from write_archive import pack_directory

BASE_PORT = 15600
TEXT = "A clause."
VALUES = [
    "O'Brien", "O\u2019Brien", "o'brien ", "OBrien", "M\u00fcller", "Mu\u0308ller", "\uac00", "\uac00\u11a7",
    7, 7.0, -7, "7", "7.0", "007", " 7", "#7", "\uff17", "7e0", [7, "7"], True, "true", None, 2**53 + 1,
    "2024-017", "2024/017", "2024 017", "2024-061", "2024-061 2", "10234.001", "10234-001", 10234.001,
    2024, "2024", 2024.5, "2024.03", "03.2024", 1799, "2200", 3023, 20240301, "20240301", "20032024",
    "2024-03-01", " 2024-03-01", "2024\u201303\u201301", "2024-02-29", "2024-03", "2024/3/1", "2024/03/01",
    "2024-W09-5", "2024-03-01Z", "2024-03-01+01:00", "2024年3月1日", "2024年3月", "2024. 3. 1.", "2024-Mar-01",
    "1 March 2024", "01-MAR-2024", "Mar. 1, 2024", "1  March 2024", "1st March 2024", "1 mars 2024", "March 2024",
    "Fri, 1 Mar 2024", "31.03.2024", "3/31/2024", "Q1 2024", "Mar-24", ["2024-03-01", "1 March 2024"],
    "2024-03-01T07:00:00Z", "2024-03-01T07:00:00.5", "2024-03-01T07:00", "2024-03-01 07:00:00", "2024-03-01 7:00 AM",
    "2024-03-01T02:00\u221205:00", "2024-03-01 08:00:00 +0100 CET", "2024-03-01T08:00+01:00[Europe/Paris]",
    "2024-03-01 07:00 GMT+8", "2024-03-01 07:00 GMT +8", "2024-02-29 23:30 UTC -5", "2024-03-01 12:30 UTC +05:30",
    "2024-03-01 12:00 +05 30", "2024-03-01 12:45 +0545 +0545", "2024-02-29T23:59:60Z",
]  # fmt: skip
METADATA = [{"value": value} for value in VALUES] + [
    {},
    {"Value": "O'Brien"},
    {"va_lue": "O'Brien"},
    {"soci\u00e9t\u00e9": 7},
    {"socie\u0301te\u0301": 7},
    *({"document": value} for value in ("2024-03-01", "2024-03-01T07:00", "7.0", "7", "Mu\u0308ller")),
]
OPERANDS = ["O'Brien", "M\u00fcller", "Mu\u0308ller", "\uac00", 7, "7", "7.0", True, "2024-017", "10234-001", 20240301,
    "2024-03-01", "2024-02-29", "2024-03", "1 March 2024", "1st March 2024", "2024-03-01T07:00:00Z",
    "2024-03-01 07:00 GMT +8"]  # fmt: skip
RANGES = [{"gte": 2020}, {"gt": 2020, "lte": 2024}, {"gt": 5, "lt": 8}, {"gte": "2024-03-01"}, {"lt": "2024-03-01"},
    {"gte": "2020-01-01", "lte": "2024-03-01"}, {"lte": "2024-03"}, {"gte": 20240301}, {"gt": "2024-03-01T07:00:00Z"},
    {"gte": "2024-03-01 07:00 GMT +8"}, {"lte": "2024-03-01 07:00 GMT +8"}]  # fmt: skip
WALLS = [
    *({"allow": {"value": bounds}} for bounds in RANGES),
    *({"deny": {"value": operand}} for operand in OPERANDS),
    *(
        {"allow": {"value": {name: operand}}}
        for name in ("any_of", "none_of", "any_of_folded")
        for operand in OPERANDS
    ),
    *(
        {"allow": {"document": {name: operand}}}
        for name in ("any_of", "none_of")
        for operand in ("2024-03-01", 7, "M\u00fcller")
    ),
    {"allow": {"value": {"exists": False}}},
    {"allow": {"soci\u00e9t\u00e9": 7}},
    {"allow": {"soci\u00e9t\u00e9": {"gt": 5}}},
]


def make_passages(name):
    return [
        {"id": f"{name}-{index}", "text": TEXT, "metadata": metadata | {"copy": name}}
        for index, metadata in enumerate(METADATA)
    ]


def connect(cluster, secret):
    return Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})


def create_keys(admin):
    """Return the keys whose walls the release accepts."""
    keys = []
    for index, wall in enumerate(WALLS):
        response = admin.send_request("POST", "/v1/keys", {"name": f"key{index}", "role": "write"} | wall)
        if response.status != 400:
            keys.append({"name": f"key{index}", "wall": wall, "secret": response.expect_json()["secret"]})
    return keys


def write_cluster(cluster):
    admin_secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    admin = connect(cluster, admin_secret)
    keys = create_keys(admin)
    for name in ["kept", *(key["name"] for key in keys)]:
        admin.load_passages(make_passages(name))
    admin.put_passage("reloaded", TEXT, {"VALUE": "pending", "Value": "O'Brien"})

    replicas = admin.get_cluster_state()["shards"][0]["replicas"]
    lagging_node = next(replica["node"] for replica in replicas if replica["primary"])
    cluster.kill_processes(lagging_node)
    for key in keys:
        ids = [passage["id"] for passage in make_passages(key["name"])]
        connect(cluster, key["secret"]).send_bulk([{"id": id_, "delete": True} for id_ in ids]).expect_json()
        key["hidden_indexes"] = [index for index, id_ in enumerate(ids) if admin.get_passage(id_)]
    admin.put_passage("reloaded", TEXT, {"VALUE": "pending"})  # The current rules refuse it.
    return {
        "base_port": BASE_PORT,
        "admin_secret": admin_secret,
        "lagging_node": lagging_node,
        "metadata": METADATA,
        "keys": keys,
        "last_passage": admin.get_passage("reloaded"),
    }


def write_archive(archive_path, directory, model_path):
    options = {"shards": 1, "gateways": 1, "controllers": 1, "etcd_members": 1, "node_threads": 2}
    with Cluster(
        directory / "cluster", BASE_PORT, model=write_format1_model(model_path), **options
    ) as cluster:
        expected = write_cluster(cluster)
    (directory / "expected.json").write_text(json.dumps(expected))
    walls = [[key["wall"], key["hidden_indexes"]] for key in expected["keys"]]
    Path(archive_path.replace(".tar.xz", ".json")).write_text(
        json.dumps({"metadata": METADATA, "walls": walls}) + "\n"
    )
    pack_directory(directory, archive_path, list(directory.rglob("*.model")))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory, tempfile.TemporaryDirectory() as input_directory:
        write_archive(sys.argv[1], Path(output_directory), Path(input_directory) / "model")

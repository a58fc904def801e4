"""Metadata that grows when it is decomposed takes bounded memory. Each test has a control."""

import json
import os
from pathlib import Path

import pytest
from support.client import Client


def read_processor_seconds(cluster, name):
    fields = Path(f"/proc/{cluster.get_process(name)['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_bytes(cluster, name):
    status = Path(f"/proc/{cluster.get_process(name)['pid']}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


@pytest.mark.parametrize(("character", "length"), [("\u4e2d", 5000), ("\ufdfa", 5000), ("\ufdfa", 500)])
def test_metadata_takes_bounded_node_memory(start_cluster, character, length):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    initial_bytes = read_peak_bytes(cluster, "node-0")
    cluster.client.send_bulk(
        [
            {"id": str(i), "text": "x", "metadata": {"f": str(i) + character * length}}
            for i in range(2_600_000 // length)
        ]
    )
    growth_mib = (read_peak_bytes(cluster, "node-0") - initial_bytes) >> 20
    print(f"{character!a} node {growth_mib=} processor_s={read_processor_seconds(cluster, 'node-0')}")
    assert growth_mib < 120  # 16 times the body.


def test_metadata_is_limited_by_its_decomposed_length(start_cluster):
    client = start_cluster(shards=1, controllers=1, gateways=1).client
    metadata = {"f": "\ufdfa" * 17}
    client.put_passage("a", "x", metadata)
    for refused in ({"f": "\ufdfa" * 18}, {"\ufdfa" * 18: 1}, {"f": ["\u3316"] * 100}):
        for method, path, body in [
            ("PUT", "/v1/passages/a", {"text": "x", "metadata": refused}),
            ("POST", "/v1/update", {"filter": metadata, "set": refused}),
        ]:
            response = client.send_request(method, path, body)
            assert response.status == 400 and b"Unicode decomposition" in response.body
    assert client.get_passage("a")["metadata"] == metadata


def test_only_a_restore_accepts_metadata_beyond_the_decomposed_limit(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    passage = {"id": "a", "text": "x", "metadata": {"f": "\ufdfa" * 5000}}
    restorer = Client(cluster.urls[0], headers={"Driftless-Restore-Attempt": "1"})
    restorer.send_request("POST", "/v1/bulk", passage)
    assert not cluster.client.get_passage("a")
    cluster.client.send_request("POST", "/v1/restore/begin?backup=1&attempt=1&resume=0").expect_json()
    assert not restorer.send_request("POST", "/v1/bulk", passage).expect_json()["errors"]
    cluster.client.send_request("POST", "/v1/restore/finish?attempt=1").expect_json()

    cluster.run_command("backup", tmp_path / "backup")
    target = start_cluster(shards=1, controllers=1, gateways=1)
    target.run_command("restore", tmp_path / "backup")
    assert target.client.get_passage("a")["metadata"] == passage["metadata"]


def test_oversized_metadata_is_refused_before_it_is_decomposed(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    initial_bytes = read_peak_bytes(cluster, "gateway-0")
    client = Client(cluster.urls[0], headers={"Date-Order": "signed=dmy"})
    text = "1/2/2024 " + "\ufdfa" * 690_000
    for metadata in ({"f": text}, {text: "1/2/2024"}):
        body = json.dumps({"text": "x", "metadata": metadata}, ensure_ascii=False).encode()
        client.send_request("PUT", "/v1/passages/a", body).expect_error(400)
        assert (read_peak_bytes(cluster, "gateway-0") - initial_bytes) >> 20 < 80


def test_fields_beyond_the_metadata_limit_are_not_read(start_cluster):
    client = start_cluster(shards=1, controllers=1, gateways=1).client
    metadata = {"\ufdfa" * 5000 + str(index): 1 for index in range(2)} | {"signed": "01/02/2024"}
    response = client.send_request("PUT", "/v1/passages/a", {"text": "x", "metadata": metadata})
    # Reading the last field would report its ambiguous date.
    assert "the limit is 16384" in response.expect_error(400)


@pytest.mark.parametrize("character", ["\u4e2d", "\ufdfa"])
def test_removed_field_name_takes_bounded_gateway_memory(start_cluster, character):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    cluster.client.put_passage("a", "x", {"a": 1})
    initial_bytes = read_peak_bytes(cluster, "gateway-0")
    body = json.dumps({"filter": {"a": 1}, "remove": [character * 690_000]}, ensure_ascii=False).encode()
    cluster.client.send_request("POST", "/v1/update", body)
    growth_mib = (read_peak_bytes(cluster, "gateway-0") - initial_bytes) >> 20
    print(f"{character!a} gateway {growth_mib=} processor_s={read_processor_seconds(cluster, 'gateway-0')}")
    assert growth_mib < 80  # Twice the route's charge.

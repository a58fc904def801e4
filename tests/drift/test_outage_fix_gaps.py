"""Inputs that the fixes of bugs 4.6 to 4.8 do not cover. Each test has a control."""

import json
import os
from pathlib import Path

import pytest
from support.binary import run_driftless
from support.recovery import set_argument
from support.waiting import wait_until


def mark_bug(value, number, exception=AssertionError):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=exception, reason=f"bug {number}"))


def read_processor_seconds(cluster, name):
    fields = Path(f"/proc/{cluster.get_process(name)['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_bytes(cluster, name):
    status = Path(f"/proc/{cluster.get_process(name)['pid']}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


@pytest.mark.parametrize("character", ["\u4e2d", mark_bug("\ufdfa", "17.1")])
def test_metadata_takes_bounded_node_memory(start_cluster, character):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    initial_bytes = read_peak_bytes(cluster, "node-0")
    cluster.client.send_bulk(
        [{"id": str(i), "text": "x", "metadata": {"f": str(i) + character * 5000}} for i in range(520)]
    )
    growth_mib = (read_peak_bytes(cluster, "node-0") - initial_bytes) >> 20
    print(f"{character!a} node {growth_mib=} processor_s={read_processor_seconds(cluster, 'node-0')}")
    assert growth_mib < 120  # 16 times the body.


@pytest.mark.parametrize("character", ["\u4e2d", mark_bug("\ufdfa", "17.2")])
def test_removed_field_name_takes_bounded_gateway_memory(start_cluster, character):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    cluster.client.put_passage("a", "x", {"a": 1})
    initial_bytes = read_peak_bytes(cluster, "gateway-0")
    body = json.dumps({"filter": {"a": 1}, "remove": [character * 690_000]}, ensure_ascii=False).encode()
    cluster.client.send_request("POST", "/v1/update", body)
    growth_mib = (read_peak_bytes(cluster, "gateway-0") - initial_bytes) >> 20
    print(f"{character!a} gateway {growth_mib=} processor_s={read_processor_seconds(cluster, 'gateway-0')}")
    assert growth_mib < 80  # Twice the route's charge.


@pytest.mark.parametrize("file_name", ["active.model", mark_bug("", "17.3", TimeoutError)])
def test_accepted_model_copy_path_allows_deletion(start_cluster, other_model_path, tmp_path, file_name):
    cluster = start_cluster(shards=1, controllers=1)
    cluster.kill_processes("controller-0")
    set_argument(cluster, "controller-0", "--active-model-copy", tmp_path / file_name)
    result = run_driftless("cluster", "start", "--directory", cluster.directory, "controller-0", check=False)
    if result.returncode != 0 and not file_name:
        assert "--active-model-copy" in cluster.read_current_log("controller-0")
        return
    cluster.wait_until_verified()
    cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
    directory = cluster.get_data_directory("controller-0") / "models"
    wait_until(
        lambda: len(list(directory.glob("*.model"))) == 1, "the retired model is deleted", timeout_s=10
    )

"""The checker rejects each kind of wrong history, and a real cluster under faults passes it."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from support.binary import BINARY
from support.network import find_isolation_error

from .checker import check_records
from .workload import list_reads, list_writes

CHANGES = [
    {"operation": "wall", "matter": "alpha", "start": 0, "end": 2, "is_closing": True},
    {"operation": "wall", "matter": "alpha", "start": 10, "end": 12, "is_closing": False},
]


def make_request(start, **fields):
    request = {"operation": "read", "route": "list", "matter": "alpha", "start": start, "end": start + 1}
    return request | {"status": 200, "has_reached": False, "is_partial": False, "secrets": []} | fields


@pytest.mark.parametrize(
    ("record", "expected_kinds"),
    [
        (make_request(1, has_reached=True), []),
        (make_request(3), []),
        (make_request(9.5, has_reached=True), []),
        (make_request(13, has_reached=True), []),
        (make_request(13, is_partial=True), []),
        (make_request(3, has_reached=True), ["hidden_passage_reached"]),
        (make_request(3, operation="write", has_reached=True), ["hidden_passage_reached"]),
        (make_request(1, secrets=["alpha"]), ["secret_disclosed"]),
        (make_request(13), ["open_passage_hidden"]),
        (make_request(13, operation="write", status=403), ["open_passage_hidden"]),
        ({"operation": "listings", "listings": [{"a": 1}, {"a": 2}]}, ["hidden_passage_changed"]),
    ],
)
def test_checker_reports_only_what_an_acknowledged_change_forbids(record, expected_kinds):
    assert [violation["kind"] for violation in check_records([*CHANGES, record])[0]] == expected_kinds


def run_audit(directory, *arguments):
    """Require that it finds no violation, and return its summary."""
    if error := find_isolation_error():
        pytest.fail(error)
    command = [sys.executable, "-m", "audit.walls", "--output-directory", directory, "--binary", BINARY]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
    subprocess.run([*command, "--seed=1", *arguments], env=environment)
    assert (directory / "violations.jsonl").read_text() == ""
    return json.loads((directory / "summary.json").read_text())


def test_acknowledged_change_binds_every_route_under_faults(tmp_path):
    summary = run_audit(tmp_path / "audit", "--round-count=3")
    routes = list_reads("alpha") | list_writes("alpha", 0)
    assert {f"{state}_{route}" for state in ("open", "closed") for route in routes} <= summary[
        "counts"
    ].keys()
    assert summary["faults"]["etcd_restore"]


def test_acknowledged_change_binds_while_shards_split_under_faults(tmp_path):
    summary = run_audit(tmp_path / "audit", "--scenario=splits", "--round-count=1")
    assert summary["faults"]["split"] and summary["counts"]["wall_changes"]

"""Checks of a running erasure."""

import os
import re
import subprocess

from .waiting import wait_until


def assert_erasure_awaits(cluster, name):
    """Start an erasure, which must finish on every process except the one called name."""
    path = "/v1/erasures/" + cluster.client.send_request("POST", "/v1/erasures").expect_json()["id"]

    def list_awaited_names():
        erasure = cluster.client.send_request("GET", path).expect_json()
        assert not erasure["done"]
        return [wait["node"] for wait in erasure["waiting_for"]]

    wait_until(lambda: list_awaited_names() == [name], f"only {name} is awaited")


def is_erasure_blocked(cluster, *expected_reasons):
    """Start an erasure, and wait until it is done or waits for one of expected_reasons."""
    path = "/v1/erasures/" + cluster.client.send_request("POST", "/v1/erasures").expect_json()["id"]
    erasure = {}

    def has_outcome():
        erasure.update(cluster.client.send_request("GET", path).expect_json())
        return erasure["done"] or any(reason in str(erasure["waiting_for"]) for reason in expected_reasons)

    wait_until(has_outcome, f"the erasure is done or waits for one of {expected_reasons}")
    return not erasure["done"]


def delete_damaged_database(cluster):
    """Run the command that an erasure names for a damaged database."""

    def find_command():
        match = re.search("run `(rm -r '(.*)')` on this node", cluster.run_command("erase").stdout)
        # A node reports the result of its last pass, which may name a directory that has just been moved.
        return match if match and os.path.lexists(match[2]) else None

    output = wait_until(find_command, "the erasure names a command")
    subprocess.run(output[1], shell=True, check=True)

"""Gaps in the audit log and in the trust of certificates."""

import contextlib

import pytest
from support.client import Client
from support.disk_faults import DiskFaults
from support.keys import connect, create_admin_key


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 319: a search's audit line is not synced")
def test_search_is_not_answered_before_its_audit_line_is_durable(start_small_cluster):
    cluster = start_small_cluster()
    with DiskFaults(cluster, "gateway-0") as faults:
        secret = create_admin_key(cluster.client, "root")
        connect(cluster, secret).put_passage("lease", "The rent is due.")
        faults.set_rule("sync", ".jsonl")
        client = Client(cluster.urls[0], 5, {"Authorization": f"Bearer {secret}"})
        with contextlib.suppress(TimeoutError):
            assert client.send_request("POST", "/v1/search", {"query": "rent"}).status != 200

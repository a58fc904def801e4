"""Wrong results of a change by filter."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client

PENDING_COUNT = 20_000  # The update takes many steps.
CURRENT_COUNT = 10


def make_passages(prefix, count, state):
    metadata = {"matter": "m1", "state": state}
    return [
        {"id": f"{prefix}-{index}", "text": f"Rent {index}", "metadata": metadata} for index in range(count)
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 913: a rewritten match leaves the change")
def test_updated_count_includes_a_match_that_is_rewritten_meanwhile(start_small_cluster):
    """A match that already has the new value is counted when the cursor passes its version (count_matches,
    storage/changes/change_applier.cpp:135). A write of it does not wait for that (is_document_blocked, line 353),
    and gives it a version beyond the change's end. The audit log's updated_ids omit it too.
    """
    cluster = start_small_cluster()
    cluster.client.load_passages(make_passages("pending", PENDING_COUNT, "draft"))
    for state in ("signed", "filed", "closed", "archived"):  # One write during one of the updates suffices.
        current = make_passages("current", CURRENT_COUNT, state)
        cluster.client.load_passages(current)
        body = {"filter": {"matter": "m1"}, "set": {"state": state}}
        with ThreadPoolExecutor() as executor:
            update = executor.submit(Client(cluster.urls[0]).send_request, "POST", "/v1/update", body)
            while not update.done():
                cluster.client.load_passages(current)
        assert update.result().expect_json()["updated_count"] == PENDING_COUNT + CURRENT_COUNT

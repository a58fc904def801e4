"""Filters that are refused although their meaning is clear."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 106: the bound and the value may be dates")
def test_range_of_amounts_accepts_a_bound_that_may_be_a_month(shared_cluster):
    shared_cluster.client.put_passage("invoice", "The fee is due.", {"amount": 2000})
    reply = shared_cluster.client.send_request("POST", "/v1/count", {"filter": {"amount": {"lt": 12000}}})
    assert reply.status == 200, reply.body

"""Filters that are refused although their meaning is clear, or that miss a value."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 106: the bound and the value may be dates")
def test_range_of_amounts_accepts_a_bound_that_may_be_a_month(shared_cluster):
    shared_cluster.client.put_passage("invoice", "The fee is due.", {"amount": 2000})
    reply = shared_cluster.client.send_request("POST", "/v1/count", {"filter": {"amount": {"lt": 12000}}})
    assert reply.status == 200, reply.body


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 120: only the usual years are compared")
def test_year_bound_matches_a_string_of_four_digits_like_its_number(shared_cluster):
    client = shared_cluster.client
    client.put_passage("number", "Fee.", {"fee": 2500})
    client.put_passage("string", "Fee.", {"fee": "2500"})
    assert client.count_passages({"fee": {"gte": 2020, "skip_unreadable": True}}) == 2

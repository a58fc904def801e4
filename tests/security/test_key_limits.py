"""A key may have groups, a priority and a maximum rate."""

import time

import pytest
from support.audit_log import read_audit_lines

pytestmark = pytest.mark.xdist_group("key_limits")


def test_command_creates_a_key_with_all_options(secured):
    credentials = ["--tls-directory", secured.tls_directory]
    options = ["--group", "a", "--group", "b", "--priority", "batch", "--max-rate", "2.5"]
    secured.cluster.run_command("key", "create", "tool", "--role", "read", *options, *credentials)
    listed = secured.cluster.run_command("key", "list", *credentials).stdout
    assert 'groups ["a","b"]  priority "batch"  max_rate 2.5' in listed


@pytest.mark.parametrize(
    "fields", [{"max_rate": 0}, {"max_rate": "5"}, {"priority": "low"}, {"groups": "a"}], ids=str
)
def test_invalid_option_is_refused(secured, fields):
    response = secured.admin.send_request("POST", "/v1/keys", {"name": "invalid", "role": "read"} | fields)
    assert next(iter(fields)) in response.expect_error(400)


def test_request_beyond_the_rate_succeeds_after_retry_after(secured):
    client = secured.connect(secured.create_key("limited", max_rate=0.3))
    client.search("notice")
    refusal = client.send_request("POST", "/v1/count", {})
    assert "max_rate of 0.3" in refusal.expect_error(429)
    secured.admin.search("notice")
    time.sleep(int(refusal.headers["Retry-After"]))
    client.search("notice")
    assert [line["status"] for line in read_audit_lines(secured.cluster, "limited")] == [200, 429, 200]

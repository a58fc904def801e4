# Bug 927: the nginx example refused a token with 180 groups

## Found by

An independent tester (a model).

## How it showed

A valid token of 9.9 KB got a 400 from nginx. The gateway accepted it.

## Cause

nginx limits a header line to 8 KiB by default.

## Fix

The example sets `large_client_header_buffers` to the gateway's limit of 32 KiB.

## Cost

None. nginx allocates those buffers on demand.

## Tests

`test_nginx_accepts_a_header_as_long_as_a_token_with_many_groups` in `tests/deployment/test_proxies.py`.

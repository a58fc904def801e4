# Bug 928: after a key rotation, concurrent requests with a valid token got a 401

## Found by

An independent tester (a model).

## How it showed

With a provider that answers in 0.5 s, about 450 of 1,500 concurrent requests got a 401, which no client retries.

## Cause

At most 1,024 requests wait for the provider's keys. The others were judged by the old keys, as if a fetch had followed their arrival.

## Fix

From the first request that cannot wait until the end of a fetch that begins after it, a token with an unknown key gets a 503. The limit stays, because a
request needs no credentials to wait, and keeps its connection meanwhile.

## Cost

During such a burst, an invalid token with an unknown key gets a 503 too.

## Tests

`test_no_valid_token_gets_a_401_while_many_requests_wait_for_new_keys` in `tests/security/test_oidc.py`.

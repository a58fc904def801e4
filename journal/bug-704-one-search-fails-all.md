# Bug 704: one bad search, or a rate limit, failed all of `run_searches`

## Found by

An independent tester (a model).

## How it showed

A NaN, a lone surrogate or an oversized query made the iterator raise. So did the second request of a key with `max_rate` 5.

## Cause

Such a search gets the whole body refused. The 256 searches of a request delay the key's next one for longer than the retry timeout.

## Fix

A request that gets a 400 or a 413 is halved until the bad search is alone. Checking each search in the client would copy the gateway's parser and miss a proxy's limit.
Every other failure is yielded for the searches that it concerns. The retry timeout starts after the first `Retry-After`, and again whenever a reply has answered a
search, so the searches beyond a reply's 128 MiB are repeated for as long as it takes.

## Cost

One unparsable search among 256 takes 16 more requests.

## Tests

`test_invalid_search_fails_only_itself` in `tests/client/test_search_methods.py`, and `tests/client/test_gateway_failover.py`.

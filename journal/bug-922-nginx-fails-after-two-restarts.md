# Bug 922: behind the nginx example, two quick restarts failed searches for 8 s

## Found by

An independent tester (a model).

## How it showed

Two gateways restarted in turn, 1 s apart. nginx answered 502 to about 300 searches, although a gateway always served.

## Cause

nginx leaves out a server for 10 s after three failures, even if all others are out too.

## Fix

The example lists each gateway again as a `backup` that is never left out. A shorter `fail_timeout` would only shorten the outage. `max_fails=0` alone would
send puts and deletes, which nginx must not repeat, to a dead gateway without end.

## Cost

While all gateways fail, nginx tries each twice.

## Tests

`test_nginx_uses_a_gateway_that_has_returned_while_all_are_marked_as_failed` in `tests/deployment/test_proxies.py`.

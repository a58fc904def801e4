# Bug 703: clients kept using an unready or paused gateway

## Found by

An independent tester (a model).

## How it showed

Behind HAProxy, half the clients retried on an unready gateway until they failed. Behind nginx, half the commands failed. With one gateway paused, 2,000 searches of an
`AsyncClient` took 26 s instead of 5.

## Cause

A 503 closed no connection, and neither example reacted to it. aiohttp's queue for a connection let requests time out only 128 at a time.

## Fix

Both clients drop a connection that got a 503. `AsyncClient` has its own queue: after a timeout that no response has followed, the requests that were waiting move on unsent.
A fixed timeout of that queue would instead fail a long burst on a healthy gateway.

HAProxy closes the connections of a gateway that fails its check. nginx repeats a read after a 503, which is also the only way in which it counts that failure.

## Cost

A retry after a 503 needs a new connection. nginx tries a read that every gateway answers with a 503 twice on each. HAProxy interrupts the open requests of an unready gateway.

## Tests

`tests/client/test_gateway_failover.py`, and the two tests of an unready gateway in `tests/deployment/test_proxies.py`.

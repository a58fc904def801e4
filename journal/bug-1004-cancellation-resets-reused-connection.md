# Bug 1004: a cancelled request reset the connection of another one

## Found by

An independent tester (a model), as a lead from reading the hedging code.

## How it showed

A test cancels a request of `AsyncClient` between the arrival of its response and the resumption of its task. The next request got "Server disconnected", with an unknown outcome.

## Cause

aiohttp returns a connection to its pool as soon as the body has arrived. A cancellation then reset that connection, although another request had taken it.

## Fix

A request that takes a connection marks its previous user, which then resets nothing.

## Cost

One weak reference for each request.

## Tests

`tests/client/test_connection_reuse.py`.

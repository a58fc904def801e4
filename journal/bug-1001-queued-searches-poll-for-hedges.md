# Bug 1001: queued searches of `AsyncClient` poll for their hedges

## Found by

An independent tester (a model), before [hedges](client-hedging.md) were released.

## How it showed

With two URLs, `asyncio.gather` of 20,000 searches took 85 to 87 s, against 11 to 13 with the client of 0.3.0.

## Cause

Each search had a hedge timer while it waited for a connection. Thousands of timers made every check late, and a late check is repeated after 2 ms.

## Fix

The timer starts once the search has one of a gateway's 128 connections.

## Cost

The same searches take 14 s against 11, in one run each. A search that waits for a connection is not hedged.

## Tests

`test_search_that_waits_for_a_connection_has_no_hedge_timer` in `tests/client/test_hedged_searches.py`

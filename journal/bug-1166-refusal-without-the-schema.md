# Bug 1166: a restarted gateway refused valid requests while shard 0 was down

## Found by

An independent tester (a model).

## How it showed

A sorted list was told that its field is not declared, and `amount >= "$1,500"` got a 400. A keyed delete kept that 400 after the recovery, and the retry of an interrupted one cancelled it.

## Cause

When the schema could not be read, `parse_with_schema` returned the refusal under the cached one, which is empty after a start.

## Fix

It returns the failure of the read, a 503.

## Cost

An invalid request that uses the schema gets a 503 too while shard 0 is down.

## Tests

`test_restarted_gateway_does_not_refuse_a_valid_request_while_shard_0_is_down`.

## What stays open

The next tester found the same mistake after `refresh_schema`, in 4 of 4 runs: within 2 s of a gateway's start, two of three nodes paused for 1.5 s. A search then kept its refusal under the empty cached schema,
and the line of a file was checked against that schema. A 503 when no shard has answered should fix both. That was not tried.

# Bug 994: on a full shard, the retry of an applied put got a 429

## Found by

An independent tester (a model), in the fix of bug 202.

## How it showed

A put succeeded, the disk filled, and the retry with the same key got a 429, which means that nothing was applied.

## Cause

The primary tested the disk before it read the request's record.

## Fix

It tests the disk afterwards, and only for the lines without an outcome.

## Cost

A put is embedded before it is refused.

## Tests

`test_full_node_refuses_growth_but_deletes_and_restarts`.

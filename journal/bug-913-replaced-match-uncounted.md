# Bug 913: `updated_count` omitted a match that was written meanwhile

## Found by

An independent tester (a model).

## How it showed

Ten of 20,010 matches already had the new value, and were written again during the update. The count was 20,000, and the audit log lacked their IDs.

## Cause

A match that needs no modification blocks no write, and was counted only when the cursor passed its version. The write gave it a version beyond the change's end.

## Fix

The entry of the write counts each replaced passage for the running changes whose cursors have not passed it. It does so only for changes of cluster version 2, so older entries keep their effect.

Blocking the write was rejected unbuilt: the match keeps its version, so the write would wait until the cursor has passed it, which can take as long as the whole update.

## Cost

While a change runs, a write evaluates its filter once more for each passage that it replaces and that is older than the change. Other writes test one empty list.

## Tests

`test_updated_count_includes_a_match_that_is_rewritten_meanwhile`. The seeded simulation of changes now requires the exact count.

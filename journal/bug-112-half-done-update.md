# Bug 112: an update stayed half done after a waiting split or a refused declaration

## Found by

An independent tester (a model).

## How it showed

Beside a split that waited for earlier changes, 45 of 100 matches were changed, and each retry got a 409. Beside a declaration that ended with a 400, 26,859 of
40,000 were.

## Cause

Both were temporary refusals that became final. The splitting shard refused the start after the other shards had accepted it, and a later write then made the retry outdated.
A step took "does not fit the pending declaration" for "does not fit the schema".

## Fix

A shard accepts every change that has started on its anchor. A new change waits before its anchor, while the survey shows a shard that is about to be sealed. So a stream of
changes still cannot postpone a split. An update whose new metadata violates only a pending declaration waits for its outcome.

The first version waited only if the update could still modify the document. Seed 31 of the simulation then reported a skipped match for a document that needed no change, so
it now waits in every case.

Refusing the survey was simpler than a flag in its reply, but would have failed dry runs. Exempting metadata that violated the declaration already would have relied on the
order in which the declaration reads the shard, and missed an update whose own values are unfit.

## Cost

Both need cluster version 2. An update, and the changes behind it, can wait for as long as a declaration runs. After 10 s of waiting for a split, a request gets a 503 and has changed nothing.

## Tests

`update_waits_for_a_pending_declaration_and_skips_nothing`, the simulation of changes by filter, and the long `test_update_behind_a_waiting_split_is_never_half_done`.

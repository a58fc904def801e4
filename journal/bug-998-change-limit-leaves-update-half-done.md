# Bug 998: the limit of 32 running changes left an update half done

## Found by

A developer (a model), from the lead in [bug 960](bug-960-refused-start-leaves-update-half-done.md).

## How it showed

80 clients repeated updates that each matched 2,500 passages on one shard and one on the other. In 20 s, 11 got a 503 after changing only the second shard, and their retries got a 409.

## Cause

The change started on its anchor. The other shard rejected the start for 10 s, because 32 changes were running there. Later writes then made the retry outdated.

## Fix

The survey reports a shard at the limit, and the change waits for it before it starts anywhere, as for a split. After the anchor, each shard accepts the start. The anchor itself rejects it only beside 256 changes.

The first version kept the limit of 32 on the anchor. The starts that bypassed it then starved those, and in the same load one was applied just after its timeout, and was half done too. Failing the
survey at once was rejected unbuilt: a short burst, which used to wait, would get 429s.

## Cost

Requests that pass their surveys together can exceed 32 running changes, each of which every write of the shard evaluates. The fix needs cluster version 2.

## Tests

`limit_of_running_changes_rejects_no_start_after_the_anchor`, and the long `test_limit_of_running_changes_leaves_no_update_half_done`.

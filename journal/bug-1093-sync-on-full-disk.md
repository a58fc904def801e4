# Bug 1093: a sync could not delete on a full disk

## Found by

An independent tester (a model).

## How it showed

A sync whose only change was a removed file failed after 60 s with "it accepts only deletes", and the contract stayed searchable.

## Cause

A sync marks its documents by an update before it deletes them, and a full disk refused every update.

## Fix

A full shard accepts an update that sets only the mark. The mark stores its passages again, so the survey refuses one whose matches, at 2 KiB each, would leave less than half of the reserve.
An accepted mark never waits for space, because deletes by filter would wait behind it. If a sync cannot mark all its documents, it deletes those that it has marked, and then fails.

Deleting without the mark was rejected: a restore of missing passages could then revive a renamed file outside its later walls.

## Cost

Marks can take half of the reserve. A sync marks 500 documents at a time, and deletes none if the first 500 do not fit. `delete --filter` needs no mark.

## Tests

`test_sync_deletes_on_a_full_disk`. The tester's script, which failed before, passes.

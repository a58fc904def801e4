# Bug 210: a bulk write timed out behind a large update

## Found by

An independent tester (a model).

## How it showed

During an update of 360,000 passages, a bulk request that corrected 1,000 of its contracts got a 503 for every line.

## Cause

For each rejection of the batch, one step took 512 KiB of its documents, and dropped the others until the next retry.

## Fix

The blocked documents stay in a queue, from which every step takes as many as fit. The request then took 6.5 s on an overloaded machine, which is the time to update its quarter of the
passages. The other half of this bug, a large amendment that starves beside small ones, is open.

## Cost

None.

## Tests

`full_step_reports_how_many_blocked_documents_it_has`.

# Bug 1163: a silent S3 server held up an erasure after its backup had been interrupted

## Found by

An independent tester (a model).

## How it showed

`erase --wait` took 189 s, where the manual states 30 s.

## Cause

An upload checked for its abandonment only between documents, and kept its view of the shard during all seven attempts of a request.

## Fix

Each upload has a stop source, which the node's timer triggers. It ends the running request and its retries, also the reads of the base backup. The tester's erasure then took 41 s.

## Cost

One timer event a second for each upload.

## Tests

`test_erasure_does_not_wait_for_the_retries_of_an_interrupted_backup` (`long`) counted 7 attempts before the fix.

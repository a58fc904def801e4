# Bug 909: a refused retry of a delete by filter had deleted passages

## Found by

An independent tester (a model).

## How it showed

A keyed delete's start waited in its anchor's log behind a paused secondary. Another client stored a second spelling, and the retry got a 400 with "Nothing was
changed". The start then committed, and deleted half of the matches.

## Cause

The retry only read the anchor, which does not show a start that is logged but not committed.

## Fix

That of bug 102: a keyed refusal is committed on the anchor as a cancellation. It follows the start in that log, so the request continues as a retry. It then
completes, or gets a 409 with the number of changed passages if a later write has interrupted it. No further change was needed.

## Cost

See bug 102.

## Tests

`tests/cluster/test_refused_retry.py`.

# Bug 917: a delayed attempt applied a delete that had been refused as a likely mistake

## Found by

An independent tester (a model).

## How it showed

A proxy delayed the first attempt of `driftless delete --filter`, and the retry was refused for a second spelling. The user corrected that spelling with a put,
which the delayed attempt then deleted.

## Cause

No refusal of a change by filter was recorded under its key.

## Fix

That of bug 102: the refusal is committed on the anchor, and every later attempt gets it. No further change was needed.

## Cost

See bug 102.

## Tests

`test_delayed_attempt_repeats_the_refusal_of_a_likely_mistake` in `tests/api/test_keyed_outcomes.py`.

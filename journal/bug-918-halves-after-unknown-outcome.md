# Bug 918: after a lost response and a 413, `load` applied a batch twice

## Found by

An independent tester (a model).

## How it showed

A proxy lost the response to an applied batch, and another proxy refused the retry with a 413. The load revived a passage that had been deleted meanwhile, and
exited with 0.

## Cause

The halves of a batch get new idempotency keys, and were sent whatever had happened to earlier attempts.

## Fix

After an attempt with an unknown outcome, a 413 ends the load with an error that says so, as in the Python client. A cancellation would not help, since it has
the same body.

## Cost

Such a load has to be run again.

## Tests

`tests/cli/test_load_body_limit.py`.

# Bug 921: a UUID as the key blocked every later write

## Found by

An independent tester (a model).

## How it showed

After one call with `idempotency_key=uuid.uuid4()`, every later write of that `Client` raised `AttributeError`.

## Cause

The failed call was recorded as abandoned, and its cancellation raised the same error.

## Fix

A request validates its headers when it is constructed, and raises `TypeError` or `ValueError` with the header's name and value. The first version
also refused keys that are not ASCII, which 0.3.0 sends. An independent tester (a model) found that.

## Cost

None that was measured.

## Tests

`test_invalid_key_is_refused_and_blocks_no_later_write` in `tests/client/test_interrupted_writes.py`.

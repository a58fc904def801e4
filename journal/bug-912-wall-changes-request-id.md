# Bug 912: an unrelated wall changed the request ID of a conditional put

## Found by

An independent tester (a model).

## How it showed

After a wall on other data had named the key, the retry and the cancellation of an applied put with `If-Match` got a 412.

## Cause

The request ID hashed the condition after the caller's walls had removed its version tags.

## Fix

That of bug 102: the ID uses the condition as it was sent. No further change was needed.

## Cost

None.

## Tests

`test_first_wall_keeps_the_identity_of_a_conditional_put` in `tests/api/test_keyed_outcomes.py`.

# Bug 1164: a restore that changes the model failed while no controller answered

## Found by

An independent tester (a model).

## How it showed

It printed `error: out of range`, and left the target closed. Release 0.3.0 waited.

## Cause

The fix of bug 409 read the member `split`, which a gateway's last known state lacks.

## Fix

The command waits for a state from a controller before it reads the splits, and advises `--merge` if none comes.

## Cost

None.

## Tests

`test_restore_of_another_model_waits_for_a_controller`.

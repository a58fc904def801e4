# Bug 1161: a backup did not restore after a wall of the largest size had changed

## Found by

An independent tester (a model).

## How it showed

A wall had as many principals as fit, and a later backup had fewer. The first backup passed both verifications. Its restore failed after the passages, and left the target closed.

## Cause

A restore keeps the earlier form of a changed wall under a name that is 24 bytes longer, and the name counted toward the limit.

## Fix

The limit of 256 KiB leaves out the name.

## Cost

None.

## Tests

`test_backup_restores_after_a_wall_of_the_largest_size_has_changed`.

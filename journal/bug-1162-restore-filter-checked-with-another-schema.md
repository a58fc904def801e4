# Bug 1162: the filter of a restore was checked with another schema, and with a denied key

## Found by

An independent tester (a model).

## How it showed

A range on a field that only the target declared as a keyword passed the check, closed the target and then got a 400. A date that the target's declaration made readable was refused.
And after a filtered restore whose wall denied the restoring key, the advised `--merge --revive-keys` got a 403.

## Cause

The check used only the backup's declarations. It also ran before the command knew that the restore had finished, with a key that may then no longer read backups.

## Fix

The check binds the filter with the backup's declarations and the cluster's other ones, as the restore does. `--merge` goes on if the key may not run the check.

## Cost

A verification with a filter needs the schema's shard.

## Tests

`test_filter_is_checked_with_the_declarations_of_the_target` and `test_keys_follow_a_filtered_restore_whose_wall_denies_the_operator`.

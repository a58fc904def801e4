# Bug 983: a declaration of the target left it closed

**Found by** an independent tester (a model).

**How it showed.** The empty target declared a field that the backup did not fit. It closed, and each `--merge` failed without naming the remedy. So did a target whose wall prevents the
backup's declaration of a field.

**Cause.** The restore met the target's declarations only while it wrote.

**Fix.** Before it writes a key or a passage, the command checks the backup against the declarations that only the target has, and replaces those that differ. After a failure, it opens the
target again, and names `schema remove` for unfit fields. A target that an earlier attempt has partly filled stays closed, and `--merge` completes it after the removal.

The check follows the closing, and a check before it was rejected unbuilt. Only the reply to the closing tells a target from a cluster in use, which `--merge --revive-keys` must accept whatever
it has declared since. Removing the declarations unasked was rejected too, because the operator has made them.

**Cost.** With such declarations, the command reads the whole backup once more, on its own machine. The check ignores `--filter`, so it also refuses for a passage that would not be restored.

**Tests.** `test_unfit_declaration_of_the_target_leaves_it_open` and `test_declaration_that_a_wall_of_the_target_pins_leaves_it_open` in `tests/backup/test_restore_preconditions.py`.

# Bug 906: `--merge --revive-keys` undid changes of walls

**Found by** an independent tester (a model).

**How it showed.** After a restore, a wall was deleted or widened. The printed command for adding the keys brought its old form back.

**Cause.** One function installed the keys and the walls.

**Fix.** The walls are a step of their own before the cluster opens, which a finished restore does not repeat.

**Cost.** None.

**Tests.** `test_advised_commands_finish_the_restore_and_add_the_keys` in `tests/backup/test_restore_completion.py`.

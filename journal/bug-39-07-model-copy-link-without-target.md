# Bug 39.7: a controller did not start after the target of its model copy was deleted

**Found by** an independent tester of the fixes for recovery (a model). It was a lead from reading the code.

**How it showed.** `--active-model-copy` was a link to a model file that the operator had deleted. The controller refused to start, although it accepts a missing file.

**Cause.** The fix of bug 32.5 resolved the link with a function that requires the target to exist.

**Fix.** The controller follows the links itself. It still refuses a cycle, and a target whose directory is missing or not writable.

**Cost.** None is known.

**Test.** `test_controller_starts_after_the_target_of_the_model_copy_is_deleted` in `tests/drift/test_model_copy.py`.

**Simulator.** It does not run the changed code, because its controllers have no models or files.

# Bug 4.6: a deleted `--model` file stopped a start, and a read-only model copy hung an erasure

**Found.** An independent tester of the operator's tools (a model) followed the manual on erasure. The controller then did not restart. With
a read-only `--active-model-copy`, `erase --wait` never returned.

**Cause.** Every process read `--model` at each start, although a member does not need it. A retired model is deleted only after the copy
has been replaced, and nothing checked that this is possible.

**Fix.** A controller, node or gateway that has joined a cluster starts without the file. A controller refuses an `--active-model-copy` in a
directory that it cannot write. Ending the erasure regardless would have left the retired model in the copy.

**Cost.** A process with an empty data directory still needs the file, or no `--model`, so that a mistyped path cannot create a cluster with
the wrong model.

**Tests.** `test_members_restart_without_their_model_file` and `test_controller_refuses_a_model_copy_that_it_cannot_write` in
`tests/drift/test_model_files.py`.

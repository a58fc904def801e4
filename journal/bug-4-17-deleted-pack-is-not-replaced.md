# A deleted text pack was not replaced

**Found by** an independent tester of the storage layer (a model).

**How it showed.** A pack was deleted while its node ran. The scrub passed it, and the file stayed missing until a restart.

**Cause.** The scrub reads through the open descriptor, and never looked at the path.

**Fix.** Each step of the scrub checks that the path exists, and otherwise has the pack written again from the open file. It ignores another
file at that path, which may be an intact copy that an operator has put back.

**Cost.** One system call for every 64 texts that are scrubbed.

**Test.** `TextPackTest.writes_a_deleted_pack_again_from_its_open_file`.

## Model files

**Found.** An independent tester of drift and upgrades (a model) flipped a bit and kept the modification time, and filled a disk during an
upgrade. Neither file was right 70 s later.

**Cause.** A file was read only when its modification time changed, and a failed write counted as checked.

**Fix.** Every 10 s each process also compares its model files with the bundles in memory, and restores one that differs or is missing.

**Cost.** One read of each model file every 10 s.

**Tests.** `test_damage_that_keeps_the_modification_time_is_repaired` and `test_failed_write_of_a_model_is_repeated` in
`tests/drift/test_model_files.py`.

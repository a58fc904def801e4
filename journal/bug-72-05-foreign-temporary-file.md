# Bug 72.5: the removal of temporary files deleted an operator's file

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A controller deleted `initial.model.tmp-before-upgrade.txt` beside its model copy.

**Cause.** `remove_temporary_files` tested only the prefix.

**First fix.** Exactly six characters had to follow `.tmp-`, as from `mkostemp`. `initial.model.tmp-backup` still matched.

**Fix.** Temporary files are named `PATH.tmp-driftless-XXXXXX`, which no operator chooses by accident. A private subdirectory was rejected: it needs its own
creation, sync and removal beside every file, and each listing of those directories would have to skip it.

**Cost.** A temporary file that a crash of 0.2.0 left just before the upgrade is no longer deleted, because nothing tells it from an operator's.

**Tests.** `TemporaryFilesTest.do_not_include_the_files_of_an_operator`, which failed before the fix, and
`test_erasure_deletes_only_temporary_files_of_the_model_copy`.

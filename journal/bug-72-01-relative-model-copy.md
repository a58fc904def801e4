# Bug 72.1: the temporary file of a model copy stayed if its path had no directory

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** With `--active-model-copy initial.model`, [bug 68.2](bug-68-02-temporary-model-copy.md) remained.

**Cause.** `remove_temporary_files` listed the path's parent, which is empty for a bare name.

**Fix.** It lists the current directory then. That covers its other callers too.

**Test.** `TemporaryFilesTest.are_removed_for_a_path_without_a_directory`, which failed before the fix.

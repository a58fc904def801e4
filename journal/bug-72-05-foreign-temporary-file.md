# Bug 72.5: the removal of temporary files deleted an operator's file

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A controller deleted `initial.model.tmp-before-upgrade.txt` beside its model copy.

**Cause.** `remove_temporary_files` tested only the prefix.

**Fix.** Exactly six characters must follow `.tmp-`, as from `mkostemp`. A name such as `initial.model.tmp-backup` still matches.

**Test.** `TemporaryFilesTest.do_not_include_a_file_with_a_suffix_of_another_length`.

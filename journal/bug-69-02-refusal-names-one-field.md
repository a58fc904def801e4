# Bug 69.2: a refusal named only one missing field

**Found by** an independent tester of the fixes for loading (a model).

**How it showed.** After a renumbering, each refused file was loaded alone as its message said. The messages asked for `client` only. The first
file replaced the text that the second copied, so the second was accepted without `matter`, and a walled key read it.

**Cause.** The comparison returned at the first field of the first passage of the first document.

**Fix.** `CopyConflicts` collects the missing and the differing fields of all compared copies, and a wall on an ID, in one message.

**Cost.** A refused file is compared with as many copies as an accepted one. A message names 32 fields, and counts the others.

**Test.** `test_refusal_names_all_fields_and_the_wall_on_the_id` in `tests/cli/test_copies_in_one_load.py`.

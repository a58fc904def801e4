# Bug 1116: a wall of the largest size made backups fail after a rollback

**Found by** an independent tester (a model).

**How it showed.** Before the finalization, a wall was accepted that exceeded 256 KiB only with its name. After a rollback, both kinds of backup failed.

**Cause.** The fix of bug 1161 left the name out of the limit, which release 0.3.0 checks with the name.

**Fix.** Until the finalization, the routes that define walls count the name. The renamed copies of a load or a restore stay exempt.

**Cost.** None.

**Tests.** `test_name_counts_toward_the_size_of_a_wall_until_the_finalization`.

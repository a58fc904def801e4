# Bug 1113: `load --ignore-field` revived a walled passage from a listing

**Found by** an independent tester (a model).

**How it showed.** A restored cluster refused a line of `list` whose passage had been walled and deleted, but stored it with `--ignore-field` of any name.

**Cause.** The flag rewrote each reply as a plain line, so the gateway skipped the check of bug 311.

**Fix.** The rewritten line keeps the form of a reply, whichever fields are ignored.

**Cost.** Copying a listing into another cluster that has walls needs `--allow-wall-removal` with that flag too.

**Tests.** `test_export_adds_no_passage_that_a_restored_cluster_has_never_had`.

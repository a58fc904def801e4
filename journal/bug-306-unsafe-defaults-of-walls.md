# By default a write lifted a wall, and a named wall showed other spellings

**Found by** an independent tester (a model).

**How it showed.** A put, a document line or an update gave a wall's field another value, and the passage became visible without any warning. A named wall on
`acme` showed `ACME`. The manual stated both.

**Cause.** The default of `Wall-Removal` took a named value for intended, and updates were never checked. A named wall compared like a search.

**Fix.** The default refuses every write that lifts a wall. `strict` only adds its check of file versions, which as a default would refuse plain edits of
loaded files. An update's definition has a filter of the passages that would leave a wall: the survey refuses it with a 409, and a step skips a
passage that has come behind the wall since. Comparing the counts with and without that filter needed no new field, but was rejected, because
concurrent writes would cause false refusals.

Each `any_of` of a named wall is compiled as `any_of_folded`, which accepts a superset. `none_of` and the ID of a document stay exact. The stored
records do not change, so a rollback needs nothing.

**Cost.** Programs that lift walls on purpose need `Wall-Removal: allow`. An update of a wall's field logs the walls that it might lift on each shard. Updates
are checked only from cluster version 2 on.

**Tests.** `tests/security/test_wall_lifting.py` and `test_wall_coverage.py`.

**Review of the fault workloads.** The first version of this fix made nearly every write of `tests/audit` send `Wall-Removal: allow`. An independent tester (a model) found
that this loosened no check, but that no update, document line or write after a delete ran with the default under faults. Bugs 950 and 951 were in that gap. Limits, timing and seeds are unchanged.

| Workload | Now sends the header | Checks |
|---|---|---|
| Documents | On half of the writes that name the wall's field, chosen by the seed and the tag | No acknowledged put, document line or update lifts the wall without it, also after a delete. As before, refusals are not checked. |
| Reference store | Only on a write that lifts the wall | Every other write succeeds. |
| Passages and features | On puts, document lines and updates with random metadata, but not on deletes or the initial load | Two new actions update a document, or write a document or two passages `ID#N` again after their delete, and expect exactly a 200 or a 409. |

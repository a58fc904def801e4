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

# Bug 309: a load of walls showed a matter that it moved between two walls

**Found by** an independent tester (a model).

**How it showed.** A file of 2,500 walls moved a matter from its first wall to its last. A key read the matter during the load.

**Cause.** The gateway committed the file in batches, in the order of its lines. The controller divides each batch again into transactions, so smaller files were exposed too.

**Fix.** A load first stores its new walls, and a temporary copy of each changed definition. It then replaces the changed walls, and at last deletes the copies. So all old or all new
definitions hold in every state, also after a failure. A single changed wall needs no copy.

An order of the lines cannot help, because two walls may swap their matters. One transaction cannot hold a large file, and would not reach the nodes as one.

**Cost.** A load that changes several walls writes three records for each, in three acknowledged stages, and the audit log lists the copies. Each such wall leaves one deleted record, which later
loads use again. Two loads that change the same walls at the same time share those copies, so the guarantee holds for one load at a time.

**Tests.** `test_matter_stays_hidden_while_a_load_moves_it_between_walls`, and `tests/unit/access/wall_load_test.cpp`, which checks every state in random orders of arrival.

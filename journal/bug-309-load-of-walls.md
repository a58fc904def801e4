# Bug 309: a load of walls showed a matter that it moved between two walls

**Found by** an independent tester (a model).

**How it showed.** A file of 2,500 walls moved a matter from its first wall to its last. A key read the matter during the load.

**Cause.** The gateway committed the file in batches, in the order of its lines. The controller divides each batch again into transactions, so smaller files were exposed too.

**Fix.** A load first stores its new walls, and a temporary copy of each changed definition. It then replaces the changed walls, and at last deletes the copies. So all old or all new
definitions hold in every state, also after a failure. A single changed wall needs no copy.

An order of the lines cannot help, because two walls may swap their matters. One transaction cannot hold a large file, and would not reach the nodes as one.

**Cost.** A load that changes several walls writes three records for each, in three acknowledged stages, and the audit log lists the copies. Each such wall leaves one deleted record, which later
loads use again.

**Several loads.** The first fix gave each wall one name for its copy, so a load overwrote the copies on which an interrupted one relied. A copy now takes the first name that holds no other
definition, and a load deletes all copies of its walls at its end. Names that hash the definition were rejected, because each would leave a deleted record for ever.

Distinct copies do not suffice for two running loads: each can succeed, and leave one wall from either file, with the matter behind neither. So the controller stores a load's record only if the stored
one has the revision of the load's plan, or the same definition. The loser gets a 503, and keeps its copies. A lock for all loads was rejected, because it would stop loads of unrelated walls. The condition needs
cluster version 2, since a controller of 0.3.0 refuses the field.

A tester (a model) also found that a load whose key was revoked got a 401 after it had stored walls. Any failure after a possible change is now a 503.

**Tests.** `test_matter_stays_hidden_while_a_load_moves_it_between_walls`, `test_matter_stays_hidden_while_two_loads_overlap`, and `tests/unit/access/wall_load_test.cpp`, which checks every state in random orders of arrival.

# A failed change of a wall undid a later one

**Found by** an independent tester (a model).

**How it showed.** The deletion of a wall got a 503, and the wall was stored again with a 200. Then the deletion took effect: its transaction reached etcd late,
or returned with a minority of the nodes after a restore of etcd.

**Cause.** The controller wrote nothing for a definition that it already had. The late transaction's condition thus still held, and the deletion had the
later revision.

**Fix.** Each wall of a change or an import is written under a new revision. A gateway whose controller has changed sends the change again, since an
equal definition no longer proves that it was stored. After an unconfirmed transaction, the controller also rewrites the revision key before it decides
any other change, so that a 404 or a repeated change of keys cannot be overtaken either. That step alone would not cover the restore of etcd.

**Cost.** Loading an unchanged file of walls writes them all, as a first load does.

**Tests.** `tests/security/test_late_wall_changes.py`.

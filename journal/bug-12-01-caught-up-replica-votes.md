# A replica that caught up from the wrong side outvoted the right one

**Found by** an independent tester of the fixes to storage and recovery (a model).

**How it showed.** One node missed a write, and another started from intact files with other passages at the same log position. The
lagging node caught up from that one. Together they outvoted the third, and its rebuild lost 30 acknowledged passages.

**Cause.** A comparison counted each serving replica as an independent witness. Only snapshots were withheld during a dispute, and nothing
was withheld before the first comparison.

**Fix.** A replica that receives a snapshot, or writes while it is not in sync, first stores that it is an unconfirmed copy. Such a copy
neither outvotes a replica nor confirms one against a peer that differs. The mark ends when a majority without such copies, or every other
replica, has equal records. A primary that differs from a peer also sends no logged writes. That alone would not do, because a replica
usually catches up before the first comparison.

**Cost.** If the third replica has missed any write, a dispute waits for the operator. Catching up writes two more rows.

**Limits.** A copy answers until its first comparison, as its source does. A replica forgets at a restart which peer differed, so a copy can
then confirm it while that peer is down. The dispute resumes when the peer returns, and nothing is deleted.

**Test.** `test_replica_that_catches_up_from_one_side_has_no_vote` in `tests/storage/test_differing_replicas.py`.

**Simulator.** It does not run the changed code, which compares the records of replicas and stores the mark.

# Bug 4.9: many clients with short timeouts completed no write of one document

**Found by** the audit's `features` scenario on saturated cores, and reproduced by an independent tester of recorded histories (a model).

**How it showed.** With a delay of 20 ms between nodes, 40 clients amended one document with a timeout of 1.5 s. None succeeded in 15 s, while two
clients completed over 20 amendments.

**Cause.** The lock went to the request that had waited longest, whose client then gave up before the write had finished.

**Fix.** If a holder's client has left, its release reverses the order of the waiting locks, so the next holder has the most time left. Without
abandoned requests, the order stays first come, first served. Always serving the newest request was rejected, because it would starve clients with
long timeouts.

The record of unfinished documents ([bug 2.11](bug-2-11-failed-amendment.md)) had raised one write over these links from 0.42 s to 0.71 s. With
the reversal alone, two clients then completed 0 amendments in one run and 11 in another. Two more changes followed: a request without an
idempotency key does not look for a record, and the interval between two polls of the lock includes the time of the poll. In five runs, two clients
then completed 23 amendments each time, and 40 clients 13, 14, 14, 10 and 17. The `features` scenario passed with the seed and
duration of the failed run, on four cores of a machine whose load average was between about 50 and 100. Its oracle had changed for
[bug 2.5](bug-2-05-document-filter.md), and its workload had not.

**Cost.** Under such a load, an old request may be overtaken until its 429. A write needs five commits in sequence, so a client whose timeout is
shorter than that completes none, and the bound was three commits before.

**Test.** `completes_writes_although_most_clients_give_up` in `tests/unit/replication/document_locks_test.cpp`.

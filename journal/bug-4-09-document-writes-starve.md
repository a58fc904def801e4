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

**Review of the audit**, by a model that wrote neither the fix nor the oracle.

- The oracle now collapses every ID with a `#` by the part before it, whatever the stored field `document` says. That is the rule of bug 2.5, and the
  check is still exact. It also covers the plain IDs `a b?%#N`, which form one group.
- The reader of backups applies their delete lines, which backup format 3 needs.
- The scenario, the clients' timeouts of 0.5 to 4 s, and the limit of 120 s are those of the failed run on `1364ce9`.
- The workload differs in two ways, both from before `183e2a3`. Some puts send `Wall-Removal: allow`, which they have needed since. And the action
  `_omit_wall_field` was added, which makes document writes slightly rarer. Runs 2 and 3 therefore left it out.

The failed run had a load of 3.75 for each core, and its median plain write took 0.2 to 2 s. Each run below had seed 34 and 200 s, on four cores that
it shared with busy processes and with compilers.

| Run | Commit | Busy processes for each core | Median plain write, over 20 s | Document writes, deletes and updates that succeeded | Result |
|---|---|---|---|---|---|
| 1 | `65b2ffa` | 3 | 0.30 to 0.46 s | 86, 67 and 8 | Passed |
| 2 | `65b2ffa` | 6 | 0.55 to 1.54 s | 2, 2 and 0 | **Failed**: no wrong answer, but 4 clients timed out |
| 3 | `ec6eed7` | 3 | 0.30 to 0.51 s | 84, 61 and 5 | Passed |

**Still open.** Run 2 had more load than the failed run, but its plain writes were within that run's range, and it failed in the same way. The lock's order
is probably not the cause, because each of those clients was deleting a document of its own. A document write took about six times as long as a plain one in runs 1 and 3
(2.3 and 2.6 s), so from about 0.65 s for a plain write, it exceeds the longest timeout of 4 s. Only fewer commits in sequence would move that limit, and
none would remove it. That was not attempted.

**Later runs**, with the fix of [bug 47.1](bug-47-01-failover-that-only-gateways-know.md), had the same seed and duration, the whole workload and four cores.

| Busy processes for each core | Document writes, deletes and updates that succeeded | Result |
|---|---|---|
| 3 | 65, 58 and 4 | Passed |
| 6 | 0, 0 and 0 | **Failed**: no wrong answer in 68,568 requests, but 4 clients timed out |

Beside the first of them, the tester's script passed three times: two clients completed 11, 12 and 11 amendments, and 40 clients 10 each time. Its control demands 10,
and had failed with 8 and 9 on a busy machine. That is probably the same limit: each of two clients waits for the other's write and then for its own, which takes
1.3 s of its 1.5 s even without load. The commits were left as they are, because each of the five (lock, barrier, start record, passages, end record) is a safety mechanism.

**Cost.** Under such a load, an old request may be overtaken until its 429. A write needs five commits in sequence, so a client whose timeout is
shorter than that completes none, and the bound was three commits before.

**Test.** `completes_writes_although_most_clients_give_up` in `tests/unit/replication/document_locks_test.cpp`.
`test_document_write_ends_within_the_time_of_four_puts` in `tests/api/test_slow_commits.py` shows the open part, and is expected to fail. With its slow
syncs, a put took 0.41 to 0.42 s and a document write 2.44 to 2.45 s, three times each.

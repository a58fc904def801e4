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

**Runs with a control**, by another developer (a model). Each had seed 34, 200 s and four cores, which the cluster and the clients shared with the busy
processes. The original failure had a load of 3.75 for each core including the audit itself. Here, 3.75 busy processes left about 10 runnable or blocked threads
for each core. Its slowest plain writes, of 2 s, were not reached, so these runs do not recreate it. The table lists every run. Its medians include only the writes that succeeded.

| Commit | Busy processes for each core | Median plain write, in most periods of 20 s | Document writes, deletes and updates that succeeded | Result |
|---|---|---|---|---|
| `0f7755b` | 3.75 | 0.27 to 0.41 s | 98, 75 and 4 | Passed |
| `183e2a3` | 3.75 | 0.21 to 0.35 s | 84, 64 and 8 | Passed |
| `0f7755b` | 6 | 0.42 to 0.58 s | 46, 32 and 5 | Passed |
| `183e2a3` | 6 | 0.22 to 0.44 s | 20, 16 and 3 | **Failed**: 3 clients timed out |
| `0f7755b` | 10 | 0.48 to 1.23 s | 5, 3 and 0 | **Failed**: 4 clients timed out |
| `0f7755b` with the early release below | 10 | 0.49 to 1.54 s | 9, 2 and 0 | **Failed**: 4 clients timed out |

No run had a wrong answer. The workload was that of `183e2a3`, which differs from the failed run's in the two ways above.

The control does not show that the fix helps this scenario. The release passed at the lower load, and its failure has a second cause: the audit twice stalled
at a kill, for 57 and 82 s, while other faults were in force. The killed node's threads of the idle class ([bug 4.10](bug-4-10-healthy-shards.md)) probably
delayed its exit. The release's medians leave out such periods. Between them, its document writes were faster: mostly 0.9 to 1.7 s at the lower load, against 1.8 to 3.2 s.

**Why the clients time out.**

- The loops lack processor time. With six busy processes, a node's loop got about 5% of a core and a gateway's cluster loop about 2%. They waited in the
  run queue for up to 88% and 86% of the time. Neither profile had a function of the program above 2%. The cluster loop has a lower priority, which P16 promises.
- Missed heartbeats are not the cause. Two periods without faults, of 50 s with six busy processes and 68 s with ten, had no new epoch.
- A client that gives up stops its write, as [bug 1.11](bug-1-11-abandoned-write.md) requires. The audit sends no idempotency key with these requests, so each attempt starts anew.
- One wait is avoidable: an abandoned attempt keeps its lock until its commit in progress ends, and the client's next attempt polls for that lock.

**Failed attempt: early release.** A `std::stop_callback` in `DocumentLock::run_locked` sent the release as soon as the client had left, if the request was still
waiting for the lock or its barriers. The table has the seconds that a document write took with the slow syncs of the test below, three times each.

| The previous attempt | `0f7755b` | With the early release |
|---|---|---|
| None | 2.69, 2.65, 2.65 | 2.70, 2.66, 2.65 |
| Abandoned after 0.1 s | 3.69, 3.71, 3.73 | 2.90, 2.89, 2.91 |
| Abandoned after 0.25 s | 3.57, 3.59, 3.57 | 3.15, 3.16, 3.17 |
| Abandoned after 0.5 s | 4.12, 4.11, 4.18 | 2.93, 2.91, 2.92 |

That removes much of the wait, but none of the five commits, and the scenario failed as before. The change was left out, because it adds a second path that
releases a lock without curing the failure. It had no regression test or review.

**Cost.** Under such a load, an old request may be overtaken until its 429. A write needs five commits in sequence, so a client whose timeout is
shorter than that completes none, and the bound was three commits before.

**Test.** `completes_writes_although_most_clients_give_up` in `tests/unit/replication/document_locks_test.cpp`.
`test_document_write_ends_within_the_time_of_four_puts` in `tests/api/test_slow_commits.py` shows the open part, and is expected to fail. With its slow
syncs, a put took 0.41 to 0.42 s and a document write 2.44 to 2.45 s, three times each.

# Bug 6.2: test limits were relaxed

**Found by** a review of the tests' history (a model). **Open** only for `9b74910`. An independent tester (a model) has read the changes.

| Limit | Verdict |
|---|---|
| `72dbb2a` | The paging timeout and the skip under ThreadSanitizer hide nothing. The objective of 2 s in `make_scan` can hide a slow fence. |
| `fa558ae` | It adds checks. Its bound of 750 refusals is weak, and could hide a loss of availability. |
| `9b74910` | It hides that 4,000 simulated nodes miss the latency objective, but no wrong answer. Restoring it needs speed work. |
| 180 s in `wait_until` | It can hide a stall, since few tests pass a timeout of their own. |

## What was restored

- `make_scan` uses the default objective. A node then reports a fence of over 20 ms as delayed, which a saturated machine can cause. So the tests
  repeat a delayed scan once, within 800 ms in all. Any other exclusion fails at once.
- The bounds on refusals are 100 and 35 of 1,000 searches, instead of 750 and 50. The test has a simulated clock, and gives 86 and 27.
- `test_long_filters.py` sends four requests as in `183e2a3`, instead of 20, each with a filter at the limit on decomposed characters.

## The timeout of `wait_until`

Each wait of over 15 s now appears in pytest's summary. One run of all 1,883 tests, at a load average of about 60 to 140 on 32 cores, had eight.
Two waited for a port range that another test held (35 and 82 s). The others took 15 to 19 s.

So the timeout is 60 s. The stages with sanitizers and the `long` tests keep 180 s, and the wait for ports has 600 s.
A timeout that grows with the machine's load was rejected, because CI is always loaded and would never enforce it. A stall of under a minute still passes.

`run_fault_test.py` is a subprocess, so its recoveries were measured apart, on four cores of the same machine. CI has about three cores for each cluster.

| Clusters at once | Transport | Seconds until a recovery |
|---|---|---|
| 3 | TLS | 4.6 to 8.2 |
| 6 | Plain | 5.7 to 13.9 |
| 6 | Three plain | 8.2 to 14.5 |
| | and three with TLS | 15, 27, **64 and 70** |

In the slowest run, the logs show no fault during the wait, and 2,941 of 3,933 searches got a 429. So the likely cause is overload. Why TLS fared so much
worse at that density was not found.

## Review of the changed tests

A reviewer (a model) who wrote none of these tests compared each with its version in `183e2a3` or `55eb9d8`. "Fails without" means that it failed on a
build with that mechanism disabled.

| Test | Verdict | Change |
|---|---|---|
| `test_up_waits_for_gateway_that_has_not_reached_restarted_controller` | With the relay cut, it failed without `check_members_have_joined` in 4 of 4 runs. That depends on timing: the gateway's key lease ends after 3 s, and `/readyz` then holds the command too, which is why the test accepts any reason. One node suffices, because the test has to cut the gateway from every node. | `test_up_waits_for_healthy_process_that_has_not_reached_the_controller` expects the original message, in a state that only this check detects. It failed without it in 4 of 4 runs. |
| The repeated scan in `node_test.cpp` | **Looser.** A node's fence timeout is twice the search's age, so attempts began at 0, 20, 60, 180 and 540 ms, and the last ended at 1,540 ms. `183e2a3` allowed 800 ms. | One repetition, which gets the rest of 800 ms. |
| `test_long_filters.py` | As strict. The earlier filter now gets a 400, the new one is at the limit, and the assertion is the same. In 12 measurements, the parsing thread had 72 to 94 ticks, and no other over 3. | None |
| `check_refused` in `test_repeated_changes.py` | **Too loose.** It accepted a 503 or a 409 for the first repetition, but a 503 is right only if that attempt has changed other matches. In three runs, the same 3 of 11 cases got it. | The statuses are exact. |
| The bounds on refusals | Stricter than in `183e2a3`, with the same seed and workload. | None |
| [Bug 12.4](bug-12-04-drain-ends-before-handover.md) | Stricter: it lost its expected failure and has one more case. Both cases with a starting node fail without the count of stored replicas. | None |
| [Bug 13.3](bug-13-03-undone-passage-writes.md) | As strict, and both cases fail without the list of deletes. But it also accepts a reply without errors, which would report an incomplete amendment as a success. | It requires the 409. |
| [Bug 13.7](bug-13-07-backup-omits-document.md) | As strict, but it only counted the restored passages. It would have passed with the old passage, or if the proxy had never amended the document. | It compares IDs, texts and metadata. Both cases fail without the listing. |
| [Bug 16.1](bug-16-01-repeated-refusal-changes-status.md) | As strict: the same comparison, which was a strict expected failure before the fix. | None |
| `insecure=True` in `test_fault_run.py`, `test_dns.py` and `test_replaced_cluster.py` | As strict as in `183e2a3`, which had no internal TLS by default. But no such test covered today's default. | Each runs with and without TLS. A replaced cluster has the same certificate authority, and a foreign one the same or another. All pass without a change of the system. |

The audit and its partition schedules start their processes without TLS, as they did before.

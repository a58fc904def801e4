# Bug 6.2: test limits were relaxed

**Found by** a review of the tests' history (a model). **Partly open.** An independent tester (a model) has read the changes.

| Limit | Verdict |
|---|---|
| `72dbb2a` | The paging timeout and the skip under ThreadSanitizer hide nothing. The objective of 2 s in `make_scan` can hide a slow fence. |
| `fa558ae` | It adds checks. Its bound of 750 refusals is weak, and could hide a loss of availability. |
| `9b74910` | It hides that 4,000 simulated nodes miss the latency objective, but no wrong answer. Restoring it needs speed work. |
| 180 s in `wait_until` | It can hide a stall, since few tests pass a timeout of their own. |

## What was restored

- `make_scan` uses the default objective. A node then reports a fence of over 20 ms as delayed, which a saturated machine can cause. So the tests
  repeat a delayed scan with its age, as a gateway does, for at most 800 ms. Any other exclusion fails at once.
- The bounds on refusals are 100 and 35 of 1,000 searches, instead of 750 and 50. The test has a simulated clock, and gives 86 and 27.
- `test_long_filters.py` sends four requests as in `183e2a3`, instead of 20, each with a filter at the limit on decomposed characters.

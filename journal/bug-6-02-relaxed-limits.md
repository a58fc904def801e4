# Bug 6.2: test limits were relaxed

**Found by** a review of the tests' history (a model). **Open.** An independent tester (a model) has read the changes, and none is restored yet.

| Limit | Verdict |
|---|---|
| `72dbb2a` | The paging timeout and the skip under ThreadSanitizer hide nothing. The objective of 2 s in `make_scan` can hide a slow fence. |
| `fa558ae` | It adds checks. Its bound of 750 refusals is weak, and could hide a loss of availability. |
| `9b74910` | It hides that 4,000 simulated nodes miss the latency objective, but no wrong answer. Restoring it needs speed work. |
| 180 s in `wait_until` | It can hide a stall, since few tests pass a timeout of their own. |

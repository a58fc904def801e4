# Bug 4.19: valid phrase searches got a 400 under overload

**Found by** an independent tester of drift repair and load (a model).

**How it showed.** With 12 to 48 clients, half or more of the searches got a 400, although one alone took a tenth of its timeout.

**Cause.** A node counted as busy only above 20 µs of elapsed time for each text. It also compared the work with the time that remained for this
attempt, which is short for a retry or a hedge.

**Fix.** A node answers 400 only if the processor time of the texts, spread over its cores, exceeds the client's whole `timeout_ms`, which each scan
carries. It also checks the deadline and the cancellation before each text.

**Cost.** A request that is only somewhat too large, or that waits for the disk, gets a 429 on an idle node too.

**Still open.** An impossible search gets a 429 on an idle cluster if its time ends before a node knows how many texts it needs. A search stops at
its k-th match, so until it reads all candidates, the next probe could always end it. A guess would bring back the 400 for valid searches.

That guess was built and measured: a node skipped the next probe if the last one's duration no longer fitted, and judged all candidates at once.
The runs had 300,000 passages that were all candidates, and two scan threads on a busy machine. The valid phrase was in one passage of 40.

| `timeout_ms` | 400s for 10 impossible searches, before and with the guess | 400s for 80 valid searches of 8 clients, before and with the guess |
|---|---|---|
| 5 | 0, 0 | 0, 0 |
| 10 | 0, 0 | 0, 2 |
| 20 | 0, 4 | 0, **27** |
| 30 | 0, 4 | 0, 2 |
| 50 | 5, 10 | 0, 0 |
| 75 | 7, 10 | 0, 0 |
| 100 | 10, 10 | 0, 0 |

At 20 ms, 8 of 10 valid searches of a single client had succeeded. So the guess brings back the worse half of the bug, since clients do not repeat a 400,
and it was discarded. No rule can do better for the shortest timeouts. A node that has read only the nearest candidates has seen the same in two
corpora: one whose next candidates match, and one without any match. A 400 is wrong for the first, and a 429 for the second.

**Test.** `tests/search/test_healthy_shards.py`, with a strict expected failure for the open part, and `tests/unit/replica/text_budget_test.cpp`.

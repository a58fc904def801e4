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

**Test.** `tests/search/test_healthy_shards.py`, with an expected failure for the open part, and `tests/unit/replica/text_budget_test.cpp`.

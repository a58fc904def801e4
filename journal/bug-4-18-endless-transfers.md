# Bug 4.18: a transfer never ended

## The table of API keys

**Found by** a design reviewer (a model). Once all keys ever created exceeded 256 MiB, a new gateway answered 503 for good.

**Cause.** The table travelled in one RPC frame, with a timeout of 2 s.

**Fix.** It travels in pages of 256 KiB, or of one import, in the order of the revisions. Each page has 10 s, and a transfer that fails continues
after its last page.

**Cost.** One more round trip for a change above 32 KiB.

**Test.** `KeyReplicaTest.transfers_a_large_table_in_pages_in_both_directions`.

## A snapshot on a slow link

**Found by** an independent tester who tried other products' published failures (a model). Below about 200 KB/s, a node with a replaced disk
restarted its snapshot without end.

**Cause.** Each chunk had 1 MiB and a timeout of 5 s, and a timeout restarts the transfer.

**Fix.** The sender starts with chunks of 16 KiB. It doubles them up to 1 MiB while each takes less than a second, and otherwise halves them.
The timeout is 30 s. A longer timeout alone would only have moved the limit.

**Cost.** Six more round trips for each snapshot. A paused source is noticed when its connection fails, after 12 s instead of 5 s. A row is
never split, so the largest must pass within 30 s. A link that suddenly becomes many times slower can restart the transfer once.

**Test.** `test_snapshot_finishes_on_a_slow_link` in `tests/cluster/test_slow_rebuild.py`.

## Model downloads

**Found.** An independent reviewer (a model) limited a new gateway to 400 kB/s. It had no model after 80 s.

**Cause.** Each chunk of 1 MiB had to arrive within 2 s.

**Fix.** The first chunk has 4 KiB and 2 s, which finds a dead peer. Each later one has 64 KiB and 10 s, which by calculation needs 7 kB/s.

**Cost.** Sixteen times as many round trips.

**Tests.** `DriftServiceTest.sends_a_bundle_in_chunks_that_fit_a_slow_link`.

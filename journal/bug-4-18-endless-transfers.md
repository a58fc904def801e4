# Bug 4.18: a transfer never ended

## The table of API keys

**Found by** a design reviewer (a model). Once all keys ever created exceeded 256 MiB, a new gateway answered 503 for good.

**Cause.** The table travelled in one RPC frame, with a timeout of 2 s.

**Fix.** It travels in pages of 256 KiB, or of one import, in the order of the revisions. Each page has 10 s, and a transfer that fails continues
after its last page.

**Cost.** One more round trip for a change above 32 KiB.

**Test.** `KeyReplicaTest.transfers_a_large_table_in_pages_in_both_directions`.

# Bug 3.16: a repair's progress gave a walled key the hidden count

**Found by** an independent tester of the gateway (a model). A key that saw no passage computed the shard's count, 30,011, from `/v1/cluster`.

**Cause.** The counts were null for such a key, but `progress` is a fraction whose denominator is the count.

**Fix.** The progress of repairs and upgrades is null too. Rounding was rejected, because it still reveals a small count.

**Cost.** With such a key, the dashboard shows no percentage.

**Test.** `tests/security/test_hidden_progress.py`.

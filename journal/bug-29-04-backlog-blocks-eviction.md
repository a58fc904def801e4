# Bug 29.4: a new primary with a large backlog never took a write

**Found by** the seeded simulator, once it blocked a disk's syncs for [bug 34.6](bug-34-06-withheld-eviction.md).

**How it showed.** The primary's disk hung under load, and another replica became the primary. That epoch was never activated, so every write
failed for as long as the disk hung. The simulator showed it in 53 of 2,000 seeds, whose limit on pending bytes can be as low as 500. The real
limit is 32 MiB, or 64 full batches. One attempt on real processes, with 64 MB of concurrent bulk writes, did not show it.

**Cause.** The controller activates an eviction only once a write waits for it. The new primary had inherited more uncommitted bytes than
`max_pending_bytes`, so it refused each write, and reported none as waiting. Only a full proposal window was already reported in that way.

**Fix.** A primary that is over either limit reports a waiting write.

**Cost.** Such a shard evicts the failed member even if no further write arrives.

**Tests.** `Availability.primary_that_inherits_too_many_pending_bytes_evicts_its_predecessor`, and `simulate --suspend-repairs`.

# Finding the damaged vectors

## Problem

With 100 wrong vectors among 5 million, repair must touch under 1% of the shard. The design proposed two Merkle
trees: one over source records, compared between replicas, and one over vectors, compared with the logged digests.

## Options for vectors

| Option | Rows examined for 100 scattered wrong vectors | Memory |
|---|---|---|
| Rebuild the replica | 5,000,000 (100%) | none |
| Two trees, logged against stored, 1,024 versions a leaf (computed) | 102,400 (2%) | 80 KB |
| The same with 64 versions a leaf (computed) | 6,400 (0.13%) | 1.3 MB |
| One bit per damaged version (built) | 126 of 126, measured (0.0025%) | 300 bytes per 1,024 versions with damage |

We did not build the vector tree. An incrementally updated tree only knows what was written through it, so it cannot
notice a changed disk or memory. That takes reading the row and hashing it, which the store path and the scrub do
anyway. At that moment the row is known exactly, and adding it to a leaf would only discard that knowledge.

The set of versions (`VersionSet`) then turned out to serve three jobs with one code path. At start-up every version is
pending, and is loaded from disk. In a repair the damaged ones are. In an upgrade, those whose digest has just been logged.

The measurement is the first line of `bench/repair/repair_at_scale.sh repair` at `41f7d39`: the fault's hash selected 126 vectors of
5 million, 126 were re-embedded, and the replica was verified 1.1 s later, of which 1 s is the repair delay.

## The tree over source records

That one is needed, because nothing local can show that a replica lacks a delete. Its choices:

- **Leaves are version ranges, not ID hashes.** Rows are keyed by version, so a leaf is one sequential read.
- **Nodes are sums of record hashes.** A write then updates a path without reading its neighbours, and the records that
  exist at start-up can be added in the background from a snapshot while writes arrive.
- **Equal log positions come from an undo journal** of the last 4,096 leaf updates. Waiting for two replicas to be at the
  same position fails under write load. During a bulk load the journal is too short, and the comparison is retried later.
- **A difference is not patched.** Copying records between replicas is how deletes come back. The replica that differs
  from a majority is rebuilt from a snapshot. With two replicas there is no majority, and the difference is only logged.

In `AntiEntropy.only_the_replica_that_missed_a_delete_is_rebuilt`, eight calls narrow one missed delete among 3,000
passages to 64 versions. Equal replicas exchange 16 hashes a minute.

## Races that shaped the design

Repair reads the store without a lock while writes are applied.

- A version that is edited, deleted or given a new digest during a claim loses its claim bit, so a stale read is never indexed.
- The store runs ahead of the index. A worker can see that a version is dead before its replacement is indexed, and the
  passage would vanish from answers. So a replica is not verified until it has applied the position that the worker saw.
- A wrong vector is written to disk before its version becomes pending. In the other order, it could overwrite its own repair.

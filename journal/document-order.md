# One order for the writes of a document

## Problem

A document's passages are hashed to all shards. The first design wrote them, deleted by the filter `document=ID` what lay beyond the new
end, compared the stored versions with the written ones, and wrote everything again if they differed. Random faults passed it. Aimed
schedules found five wrong answers and a leak:

| Observed | Cause |
|---|---|
| A write that got a 503 appeared after an acknowledged delete, or left its tail in a later amendment. | The read that chose the IDs missed entries that were logged but not committed. |
| Without any fault, a deleted passage came back, in a document of 10,000 passages. | The write took a concurrent delete for a race, and ran twice. |
| An edited passage survived its document; `document: null` made one undeletable; `2024-03-01` also deleted `2024-03-01T10:00`. | The identity was a metadata value, compared as filters compare. |
| An amendment without metadata removed a wall. | Only the command line kept the old metadata, from passage 0, by one request for each file. |

## Options for the order

Only the last was built. The others have a counterexample or a cost that can be counted.

| Option | Why not |
|---|---|
| Store a document on one shard, and write it as one log entry | The shard of an ID would change, which moves all stored data. A 16 MiB entry also stalls that shard's searches. |
| Conditional writes on the versions that were read | Two amendments each win some passages, and neither can repair that without writing twice. |
| A generation for each document, kept on each shard as a fence | Up to one more row for each passage. The rows outlive a deleted document, which an erasure promises not to. |
| A lock in the primary's memory, checked between taking a write ticket and sending the batch | Nothing is stored, but every new epoch of the lock's shard would fail all document writes in progress, and each batch would block its shard for another round trip. |
| A lease that expires by time alone | A paused gateway writes after its lease. Safety would depend on clocks. |
| **A lock queue in one shard's log, with a fencing token** | Chosen. |

The queue is one row of shard 0, and holds 8 bytes for each document of a request in progress. A token is the log position of a lock's last
renewal. An expired lock therefore has a lower token than every live one, and a revocation is a single number that each shard keeps. A new
holder sends it with the barrier that it needs anyway. A lock is granted in the order of the requests, since a lock for many
documents would otherwise starve behind a load.

The primary stamps lock entries with its monotonic clock, and the timeouts restart with each epoch, so a failover revokes nothing and no
two clocks are compared.

Spreading the locks over all shards would gain no availability, because a document write needs every shard. It would also make a
request for 500 documents take hundreds of locks, in a fixed order.

## The barrier

An empty batch takes a write ticket like any write, so every failed or abandoned write is logged before it or never
([abandoned-writes.md](abandoned-writes.md)). Once it is acknowledged, a read sees all of them. A primary could wait for its log to
drain without logging anything, but would then need its own proof that it is still the primary.

## Identity

A node finds the passages `ID#N` by a seek in its `ids` table, so the data of both earlier releases needs no migration. The read does not
use the index or the threads of counts and lists, so heavy counts no longer starve document writes: beside 48 clients that
counted with a filter of 1.9 MB, 70 of 145 document writes got a 503 before, and none of 238 now (one run each).

The range has no stored summary to check it against ([complete-reads.md](complete-reads.md)). The RocksDB bug that drops rows needs the merging of
range deletions, so this iterator ignores them, and confirms each key by a point lookup. Paging through the index by ID was the
alternative, at one binary search for each document and segment.

## Metadata of an amendment

| Option | Verdict |
|---|---|
| Keep the old metadata only if the line has none | `--metadata state=signed` still removes the wall. |
| Keep the fields that some key's wall names | A key that is created later sees the contract. |
| Merge differing values into a list | Safe for `deny`, but widens an `allow`. |
| **Keep every field that the line does not name, and refuse if the passages disagree on one** | Chosen. |

An update must exclude amendments, or one that read the metadata before the update would write it back afterwards. It first locked all
documents for that; [filtered-write-locks.md](filtered-write-locks.md) has the successor.

## Repeated metadata

A document of 2 MiB with 16 KB of metadata took 646 MiB of disk, because each of 22,000 passages stores the metadata. Storing it once would
change the record, the text pack, the snapshot and the backup, and passages of one document share no shard. The expansion is limited
instead. A fixed allowance for each document would let a request of 100 small documents take 1.6 GB, so the allowance is for each request.

## Tests

The audit's clients used to repeat a failed document write before their next one, and had their documents to themselves. They now abandon
amendments and puts after 1 to 500 ms, send two amendments at once, edit passages, update and read documents. Besides the
checks for each ID, a read that overlaps no write must show one whole version.

A build without barriers and locks showed whether the audit can see these faults (`features`, seed 2, 120 s, one run each).

| Workload | That build | The real one |
|---|---|---|
| All clients amend one document at whole seconds; an abandoned put is one step of a longer action | No violation in 83,557 operations. The clients spent each fault blocked in an earlier step. | None in 125,238 |
| One client sends two amendments at once; a loop of only an abandoned put and a document delete | 9 mixed documents, and 13 reads or files that had a deleted passage, in 74,895 | None in 82,854 |

## Timings

Medians in ms of `bench/clients/measure_contracts.py`, with 8 shards of one replica on 8 virtual AMD EPYC (Zen 5) cores that servers and
clients share, beside 100 mixed searches a second. The first table alternates both builds three times over HTTP, at 500,000 passages. The
new build also has model format 3, and its delete has the checks for a mistaken filter, so the difference is not that of the lock alone.

| Operation | `5c69bda` | Now |
|---|---|---|
| Amend a contract of 100 passages | 15.8, 17.1, 14.6 | 16.6, 16.7, 13.4 |
| Write 200 such contracts | 617, 662, 683 | 647, 688, 712 |
| Write one of 17,500 passages | 531, 616, 655 | 809, 641, 769 |
| Delete 50 passages by filter | 12.7, 13.6, 10.8 | 22.3, 20.9, 17.5 |

One run each, at 5 million passages:

| Operation | HTTP | Command line | Python |
|---|---|---|---|
| Amend a contract | 18 | 53 | 19 |
| Read a contract | 4 | 31 | 4 |
| Read 3 passages of a document of 17,000; all of it | 26; 630 | 55; 684 | 25; 753 |
| Update 50 passages; 50,000 | 37; 4,207 | 72; 3,764 | 39; 4,352 |
| Delete 50 passages; about 48,000 | 36; 1,706 | 61; 1,856 | 35; 1,598 |

At 200,000 passages, reads take the same time, and an update of 50 passages takes 28 to 54 ms. Each page of a read lists the whole document,
which explains the 26 ms. Reads, updates and deletes left every concurrent search full, apart from the run that directly followed the loads.
Writing large documents in a closed loop did not: 75% to 100% of the searches were answered in full.
That happened in 7 of the 12 such runs at 200,000 and 5 million passages, and in none at 500,000. The cause was not found. A separate run of
25 s at 2 million passages answered all 2,437 searches, with a p99 of 40 ms beside document writes and 55 ms beside bulk writes.

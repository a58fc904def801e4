# A flipped bit in the index changes full answers

**Found by** a reviewer of the promises (a model), from the documents. It is fixed only in part.

**How it showed.** One bit of an ID was flipped in the memory of a running node. A full search answer then had a hit with an ID that nobody
had written, and a list omitted the passage from its page.

**Cause.** Only the scrub compares the index with the stored records. The code also showed that the scrub cannot repair this damage: rows
are erased by ID, so the changed row would stay beside the repaired one, and outlive the passage's deletion.

**Fix.** The node and the gateway accept a hit's text only if the stored passage has the hit's ID, so such a search fails instead. With each
check of the attribute tables, the scrub also compares the number of indexed rows with the number of passages. After a surplus, the node
loads its replicas again.

The second attempt covers counts and lists, which also select the passages of an update or a delete by filter:

- Each row has a checksum of its ID, version and text digest, which a list verifies for every ID that it compares. A segment's order by ID has
  one too. Hashing all IDs for each page was rejected, because a whole listing would take quadratic time.
- After each count, list and search for copies, the node compares the deletion marks with their number. If the request used metadata, it also
  verifies every attribute table and buffered row. A mismatch fails the attempt, and the gateway asks another replica.
- A compaction or a flush would have given a changed value a new checksum. Both now verify their input.
- The scrub checks the deletion marks of one segment at a time. Before, it never found a deleted row whose mark was lost.

**Cost.** 4 bytes of memory for each row, and a reload of the node after a changed ID or deletion mark. These are the node's CPU times in ms for one
shard of 500,000 passages with four fields, over three alternating runs of 100 requests on a busy AMD EPYC. They grow with the shard.

| Request | Before | After |
|---|---|---|
| Count without a filter | 0.02 to 0.03 | 0.04 to 0.08 |
| Count with one condition | 0.04 to 0.07 | 0.60 to 0.66 |
| First page of a list without a filter | 7.3 to 8.3 | 14.8 to 16.9 |
| First page of a list with one condition | 0.17 to 0.24 | 0.78 to 0.90 |

**What stays open.** A search, and the phrases of a count or list, can still omit a passage until the scrub reaches the flipped bit. They skip most
rows by bounds and postings, and no check of an answer sees what it omits. Two designs would, and neither was built:

- The same verification after each search would hash the whole layout, because its checksums cover whole partitions. That is 800 MB for
  5 million passages, or an extrapolated 40 ms at 20 GB/s for each shard and search, against an objective of 50 ms for 400 shards.
- Running each request on two replicas and comparing the answers doubles the scans, and gives no full answer while one replica is searchable,
  which G15 promises.

No software check covers a flip in a request's own working memory. ECC memory corrects a single flipped bit without any of these costs.

**Tests.** `tests/storage/test_damaged_memory.py`, whose expected failure shows the open part, `DamagedSelectionTest`, and
`VectorReplica.background_scrub_reports_an_id_that_changes_in_memory`.

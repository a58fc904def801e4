# A flipped bit in the index changes full answers

**Found by** a reviewer of the promises (a model), from the documents. It is fixed only in part.

**How it showed.** One bit of an ID was flipped in the memory of a running node. A full search answer then had a hit with an ID that nobody
had written, and a list omitted the passage from its page.

**Cause.** Only the scrub compares the index with the stored records. The code also showed that the scrub cannot repair this damage: rows
are erased by ID, so the changed row would stay beside the repaired one, and outlive the passage's deletion.

**Fix.** The node and the gateway accept a hit's text only if the stored passage has the hit's ID, so such a search fails instead. With each
check of the attribute tables, the scrub also compares the number of indexed rows with the number of passages. After a surplus, the node
loads its replicas again.

**Cost.** One comparison for each hit, and a reload of the node after a changed ID.

**What stays open.** A flipped bit can still hide a passage or change a count until the scrub reaches it. No check of an answer sees the
rows that it omits. Two designs would, and neither was built:

- Verifying checksums during each scan would have to cover the bounds, postings and bitmaps that let it skip most rows. Those have one
  checksum for a whole partition or table, so a search would read the entire index.
- Running each request on two replicas and comparing the answers doubles the scans, and gives no full answer while one replica is searchable.

ECC memory corrects a single flipped bit without either cost.

**Tests.** `tests/storage/test_damaged_memory.py`, whose expected failure shows the open part, and
`VectorReplica.background_scrub_reports_an_id_that_changes_in_memory`.

# Locks of an update or a delete by filter

## Problem

- A delete locked only the documents that its filter named. A delete by another field, during an amendment of 10,000 passages, left 7,767 of
  them, and both requests succeeded.
- An update locked all documents, so every document write waited for it, even while the update itself was only waiting.
- On a saturated cluster, clients with timeouts of 0.5 to 4 s got no update or delete through for 120 s
  ([independent-audit.md](independent-audit.md)). Besides the lock, the cause was the number of steps in sequence. Both requests worked on two
  shards at a time, however few passages they changed, so eight shards took four rounds of reads and writes.
- A request that lost its lock, and then found nothing more to write, reported success.

## Options

| Option | Result |
|---|---|
| A delete locks all documents too | The first fix. Correct, but it makes the second and third problem worse. |
| Collect all matching documents, then lock them | Not built. The set has no bound, and the lock lasts as long as the request. |
| List a page of matches, lock its documents, and read them by their IDs | Built. The read costs as much as all passages of the documents, and IDs such as `row#1` to `row#5000000` are one document. |
| **List a page of matches, lock its documents, and list their range of IDs again** | Chosen. Documents that the filter names are still read by their IDs. |

A listing is no snapshot. If only `lease#9` matches, and an amendment copies its field to `lease#0` and deletes it, a listing can see neither.
Each page is therefore listed twice before the lock: the amendment has written `lease#0` before it deletes, and so before the second listing.
`tests/cluster/test_filter_listing.py` produces that schedule. A document that spans the end of a page is changed with that page, which needs no set of visited documents.

Two updates that interleave could leave some passages with the value of each. They still exclude each other, by a lock on an ID that no
document can have, and their batches carry the lower of both tokens. An update that names its documents needs only their lock.

A batch that any shard accepts proves that the lock was held during all earlier reads. If a read comes last, one more renewal proves it.

The number of shards in flight now follows from the size of the batches, so the same number of passages is in flight as before, and a small
change takes one round.

## Measurements

These ran on a shared machine with a load average of 35 to 55, so they show the direction only. Both builds alternated three times.

Eight shards of three replicas shared two cores with 24 busy loops. For 12 s, each of 12 clients put a passage, and amended, updated and deleted
a document of its own, with the audit's timeouts. The table has successes / attempts.

| Request | `6ae5135` | Now |
|---|---|---|
| Amend | 49/77, 49/77, 49/79 | 214/214, 221/221, 233/233 |
| Update by document | 44/88, 48/93, 47/84 | 207/207, 216/216, 229/229 |
| Delete by document | 40/77, 43/75, 42/86 | 204/204, 216/216, 229/229 |

The narrower lock and the single round were not measured apart there. Large changes pay for the further listings and locks. In ms, for 50,000
of 200,000 passages in documents of 100:

| Request | `6ae5135` | Now |
|---|---|---|
| Update | 3,705, 2,886, 2,398 | 3,464, 3,192, 2,928 |
| Delete | 1,508, 950, 840 | 1,442, 1,301, 1,140 |

The `features` audit, confined to two cores for 100 s (seed 34), found no violation with either build, and no gain. A plain write took 0.35 s
there, and under 10% of the document writes succeeded with either. A write under a lock still needs three or four commits in sequence, so a
client whose timeout is shorter than those never succeeds. Committing the barriers together with the lock request would save one, but would miss
the failed writes of a holder that came in between.

# An independent check of atomic documents

## Question

Documents, changes by filter and backups had just been rebuilt, and their authors' tests passed. Does any reply show a part of a write, whatever
fails? The auditor wrote none of that code. The promises are P1, P3, P4, P6 to P10, P12 and P13 of [guarantees.md](../docs/guarantees.md).

## The checker

| Option | Result |
|---|---|
| Compare the version tags within each reply, as `audit/document_checker.py` does | It cannot judge a count, a phrase, a kept field, or an update that skips some passages. |
| Check each document's history for linearizability, keeping all candidate orders | It found nothing in 9 minutes of faults. Then an outage left about 100 failed writes open on each of 11 documents, and the check had not ended after 6 minutes and 3 GB. |
| The same as a best-first search, which avoids assuming failed writes whose tags no reply has | 8 s for that record. Chosen. It accepts only with a complete order, so its limit on effort can cause a false alarm, but hides nothing. |

The model in `tests/audit/documents/model.py` is written from the manual. Its tests have 18 corrupted histories, and insert one foreign passage into a
real record. One round against 0.2.0, with the requests adapted to that release, reported 7 documents, among them half-applied updates.

It does not check that hits are the nearest ones, which the first audit does, nor the counts that updates return.

## Findings

Random faults found nothing. Both defects came from reading, and each has a test that failed first.

| Promise | Defect | Fix |
|---|---|---|
| P6 | A line with alternative IDs timed out while uncommitted on the shard of its last ID. Another client created the first ID. The retry found no record, and replaced that document too. | A barrier on the shards of all its IDs, if a preferred document exists. A barrier for every list would double the log entries of a load. Two attempts that run at once can still differ, because no shard can record a line for another. |
| P16 | An update had no limit on a document's total metadata. A request of 16 KB took a node from 135 MB to 1.9 GB for 20,000 passages. At 131,072 passages, every replica would have had to apply an entry beyond protobuf's 2 GiB. | The limit of a write, 128 MiB, in the survey and in each step. The first fix counted only growing metadata, which left the same entry possible after puts. |

These schedules held, and are in `tests/cluster/test_change_schedules.py`: a second scan beside amendments, snapshot catch-ups of all three replicas
under overlapping updates, an export that outlasts the purge of its passages, and an erasure beside running changes.

An update of a document that puts had given 126 MB of text took over 10 s on three busy cores. It got a 503, and then completed.

# Updates and deletes by filter run on the nodes

## Problem

A gateway listed the matches, locked a few hundred documents at a time, fetched and embedded their texts, and wrote them back. A change ended
with its client's connection, left documents partly changed, and needed marks, locks and change records to notice that. Once a document lives
on one shard, one log entry can change it whole.

## Options

**What happens to a write that meets a running change.**

| Option | Verdict |
|---|---|
| Skip documents that were written after the start | Wrong. An amendment keeps the fields that it does not name, so it would carry the old metadata past an update that then reports success. |
| Change them too, if they still match | Wrong. A change whose client has timed out would undo that client's next write (P7). |
| Apply the change inside the write's entry | The applier would have to read its own texts, and a damaged text would stop a replica. |
| Reject the write, and let the primary change that document next | Chosen. The change then takes effect at its start entry for every writer. |

**Several changes on a shard.** With one at a time, the second could not start, and so would not survive its client. They queue instead, and
each rewrite of a document applies all of them.

**A retry on a shard that the first attempt did not reach.** I first skipped only documents with a later version, and counted the writes that
confirm a document without a version. That decision was not stable: deleting the later passage made the document eligible again. Now any
later write of the shard makes the retry modify nothing there. It costs a 409 in a rare case. Storing all shards' versions on every shard
would take 3 MB for each change on 400 shards with three replicas (calculated), so one shard stores them, and starts first.

**One shard for `document=ID`.** Plain passages may carry that field. Ignoring them would leave confidential notes behind, and asking the other
shards fails when one is down. So the first such put is announced to all shards. A migrated cluster counts as announced; a scan during the
migration could lift that.

## What failed

- I took `VerifiedSnapshot::position` for a lower bound of the index. It is an upper bound, so an update missed a passage that a concurrent put
  had just written. `test_update_neither_undoes_nor_skips_a_concurrent_put` found it. The simulation has no index, and could not.
- Twenty deletes with a filter of 1.8 MB on 32 shards gave 503s. Each shard parsed the filter, and nothing bounded the surveys. Nodes now keep the last four long
  filters, and refuse surveys beyond a memory budget.

The simulation passed 1,500 seeds. It fails at seed 0, 0, 3 and 0 without the rejection of writes, the listing check, the cursor check and the
outdated rule.

## Speed

`bench/document_costs.py --measure changes`: 3,000 documents of CUAD text, three replicas, four cores. A tranche is 500 documents with 37,000
passages. The machine had a load average of 88 to 131 from other work, so only the ratios mean anything. Each cell is one run, with the median of
3 tranches or 20 documents.

| 4 shards | 0.2.0 | First version | 0.2.0 again | Final |
|---|---|---|---|---|
| Update a tranche | 6.1 s | 3.3 s | 8.5 s | 4.3 s |
| Delete a tranche | 4.5 s | 1.5 s | 3.9 s | 2.1 s |
| Update one document | 77 ms | 11 ms | 174 ms | 26 ms |
| Delete one document | 70 ms | 51 ms | 159 ms | 35 ms |
| Backup beside amendments | 7.6 s | 1.6 s | 19.1 s | 4.7 s |

| 400 shards | 0.2.0 | Final |
|---|---|---|
| Update a tranche | 4.7 s | 4.1 s |
| Delete a tranche | 3.2 s | 1.4 s |
| Update one document | 441 ms | 23 ms |
| Delete one document | 811 ms | 37 ms |
| Backup beside amendments | 10.3 s | 8.8 s |

An idle backup was slower in all three pairs: 2.7 s against 1.9 s and 6.0 s against 5.0 s on 4 shards, and 7.5 s against 2.7 s on 400. It ran 5 s
after the load, at the background priority that the new word index also uses, but I have not confirmed that as the cause.

The target was a tenth for a tranche, and it is missed. A profile of the first version gave 36% of an update's processor time to applying
entries, mostly in RocksDB's memtable, 19% to rebuilding index layouts, 8% to the word index, and 6% to embedding. For a delete, the first
three were 32%, 30% and 23%. The final version stores an update's texts as one block, replaces an ID's row with one write, and reads a
document's records by consecutive versions. The noise hid what each of those gains.

An update still gives every passage a new version, record, text and vector on each replica. A tenth needs metadata that belongs to the
document, in the records, the text packs and the index, so that an update writes one row for each document.

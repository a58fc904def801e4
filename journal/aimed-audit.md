# Aimed schedules for the fence, the upgrade, erasure, updates and walls

## Question

Random faults had tested the scan's fence and the switch of an upgrade, but no schedule had been aimed at them, and three fixes of walls and
document order were new. The auditor wrote none of that code. The promises are P1 to P17 of [guarantees.md](../docs/guarantees.md), which include
the brief's four, and these statements of the other pages:

- A count, list, update or delete covers every shard or fails. Phrases and groups are exact under every model.
- An update or a delete changes a document before or after a concurrent amendment. After a 503, a repetition completes it.
- A request that has waited 10 s for a lock and has written nothing gets a 429.
- A wall applies to every route, and a put cannot drop the field by which any key's wall hides the passage.
- A file is not loaded as a copy without its wall, and a possible duplicate behind the key's wall is a 403.

## Findings

| Promise | Defect | Fix |
|---|---|---|
| P12 | A delete by filter removed `lease#0`, and its gateway paused. An amendment revoked the lock, copied `client` from `lease#1` to a new `lease#0`, and deleted `lease#1`. The delete then found nothing more, and answered 200. No serial order leaves that passage. An update that removes a field did the same. | Only writes carried the fencing token. A request that ends with a read now renews its lock once more (`5f55a8c`). |
| P8 | A gateway was paused while a key with a `deny` was created. Within its lease, it then accepted a put that dropped the denied field. | Such a key now waits for every gateway or its lease, as a revocation does (`b272c43`). |
| P16 | A put that omitted a walled field logged the lists of all keys. With 9,000 keys it took 399 ms. | 5 ms; see [remaining-caveats.md](remaining-caveats.md) (`b272c43`). |
| P5 | A node of `6ae5135` ignores a batch's wall filter, and had the same RPC version. It would apply a put that its peers skip. Found by reading. | The RPC version is 4 (`3b10a08`). Older logs have no such filter, so they replay unchanged. |
| Status | A delete that timed out waiting for its lock got a 503 instead of the documented 429. Found by reading, and still without a test. | `5f55a8c` |
| Cost | The comparison with possible duplicates made a load of files cost five to seven times the processor time on 100 shards. | About twice; see [file-identity.md](file-identity.md#cost). |

The first three have a test that failed before the fix.

A request with a member certificate needs no key lease. On a gateway that is cut off, its puts are therefore checked against the walls that the
gateway last knew. That remains, because the certificate has to work when no lease can be had.

## Windows that held

`tests/audit/reference_store.py` is a cluster's only writer, so it knows the one correct reply. It reads with an admin key and a walled key
through gets, documents, grouped counts, lists and searches, with and without a phrase, and aims the reads at the passages that have just changed.

| Window | Schedule |
|---|---|
| A deposed primary or secondary | It and one gateway are cut off from its peers and the controllers, so neither learns of the eviction. The nodes of another shard keep that gateway's key lease alive. Passages are deleted and moved behind the wall. The replica then catches up without a controller, and is finally admitted, with reads right after each round of writes. |
| Each stage of an upgrade from format 2 to 3 | The controllers are paused at the backfill, the switch and the retirement, and every kind of write and read runs there. |
| A gateway and a node that missed the switch | They are paused at the backfill, and resume after the retirement, with the controllers paused. |
| An erasure beside the backfill | Passages are deleted before and after their new vectors are stored, with a drift repair, an empty disk, or a kill of all nodes. No file holds their metadata, or their vector in either space. Postings exist only in memory, and the exact counts cover them. |
| A real cluster of `5c69bda` | The last three rows also ran with 60,000 passages that its binary had loaded. One node first got the new binary, and refused its peers, while writes went on. All processes were then killed and replaced. |
| Three concurrent writes of one document | Amendments, updates and deletes, with a field that only the last passage has. The final state is compared with all six serial orders, in 2,000 rounds. A round with a 429 or 503 is not checked. |
| An update beside a crash | Its gateway, or the primary of the lock's shard, is killed after the first batch, and documents are amended before the repetition. |
| A possible duplicate behind the wall | It gets the 403, which names no field or value, and nothing is written. |

A build with three mechanisms removed showed that these tests can fail. Without the scan's fence, both schedules of the deposed replica failed.
Without the check for omitted fields, the `features` audit reported 9 acknowledged puts that had to be refused. Without the erasure of vectors,
only one of the four erasure tests failed at first: the retirement had deleted the old vectors, and the new ones were never stored. The tests now
wait for the backfill of half of the passages, and all four fail.

## The audit's header `Wall-Removal`

`1000351` made the audit send `Wall-Removal: allow` with every write. Its checks stayed as strict, but no write used the default path any more.
The header is now sent only with a line that lacks the wall's field `matter`. A new action omits that field without the header, and expects a 409
exactly if the wall denies the stored value. `test_audit.py` has a doctored record for each wrong outcome.

## Random faults

One run each, on a shared machine with a load average of 35 to 75.

| Commit | Run | Seed, seconds | Searches checked | Erasures checked | Faults | Violations |
|---|---|---|---|---|---|---|
| `1000351` | `features` | 51, 150 | 40,128 | 2 | 104 | 0 |
| `997c26a` | `damage` | 53, 150 | 47,392 | 2 | 40 | 0 |
| `9825fbb` | `features` | 54, 200 | 57,201 | 2 | 147 | 0 |
| `f5132ed` | `run_fault_test.py`, 12 shards on 9 nodes, with aggregators | 55, 100 | 72,191 | | 36 | 0 |
| `f5132ed` | `large_features` | 56, 80 | 31,171 | 1 | 29 | 0 |

The last run's checker crashed on an update without matches, which the new check for the 409 had not expected. Its records were checked again with
the corrected checker.

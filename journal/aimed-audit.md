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

## The repetition after the last fixes

A second auditor, who also wrote none of the code, ran each of these once on 12 cores of a shared machine. The load average was up to 68 during
the first row, which therefore has fewer faults and requests than the fourth.

| Commit | Scenario | Seed, seconds | Requests | Searches checked | Erasures checked | Faults | Violations |
|---|---|---|---|---|---|---|---|
| `36d7511` | `features` | 71, 150 | 78,335 | 14,126 | 1 | 55 | 0 |
| `36d7511` | `large_features` | 72, 80 | 113,825 | 36,927 | 1 | 19 | 0 |
| `36d7511` | `damage` | 73, 100 | 172,206 | 62,698 | 2 | 45 | 0 |
| `64a558e` | `features` | 74, 150 | 189,645 | 64,417 | 2 | 135 | 0 |

On `36d7511`, the 87 tests of `tests/audit`, `test_revoked_lock.py` and `test_wall_removal.py` pass. So do the 6 tests of the upgrade's stages
with 60,000 passages that `5c69bda` had loaded.

### Power loss on separate machines

This run was not the auditor's. `ecf8e3f` ran `features` with aggregators on six one-core machines for 170 s with seed 61, through 7 power
losses, three of them of all machines, one partition, 41 drifts and 7 upgrades. The audit found no violation in 134,320 requests, among them
39,935 checked searches. This mode checks no erasure.

### Compatibility

Each earlier binary fitted a model, loaded 80,157 passages into 4 shards on 3 nodes, deleted 100, edited 100, created an admin key, a walled
key and a revoked key, and took a backup. The later two also loaded 10 documents. Then all processes were killed, and `36d7511` opened the
directory. That binary's own Python client compared IDs, distances, scores, texts and metadata, with both valid keys.

| Check | `41f7d39` | `5c69bda` | `6ae5135` |
|---|---|---|---|
| Equal searches in the reopened cluster | 600 of 600 | 1,000 of 1,000 | 1,000 of 1,000 |
| Equal searches after restoring the old backup into 16 shards | 600 of 600 | 1,000 of 1,000 | 1,000 of 1,000 |
| Passages in new backups of both clusters, all equal to the old backup's | 80,057 | 80,445 | 80,445 |
| Searches during an online upgrade to a new model of format 3, all full and equal to the answer before or after it | 311 | 320 | 276 |
| Equal searches in the upgraded cluster and in a new one with the same passages and model | 600 of 600 | 1,000 of 1,000 | 1,000 of 1,000 |
| Command lines taken or adapted from the released docs, all with exit code 0 | 13 | 21 | 21 |

The 600 gets of each comparison were equal too, the revoked key stayed refused, and no write beside an upgrade was lost. Every command and
flag in the `--help` of both releases still exists. The released docs' commands for benchmarks, systemd and separate machines were not run.

Of 366 tests of `5c69bda` for its API, commands, client, backups and security, 358 pass against the new binary, with their model fitted as
format 2. Two name a thread that is gone, and two enumerate the routes. Three expect format 2 as the default, and one stores an ambiguous
date, which are changes that the changelog lists. It did not say that the old Python client cannot confirm a delete, and now does.

All 30 reproductions of the faults of `5c69bda` pass, `document_path_spelling.py` only with `--confirm` in its cleanup. Those with a limit on
time passed too, but their times on that machine are no measurement.

### Review of the changed fault tests

| Change since `6ae5135` | Verdict |
|---|---|
| `1aa7635` replaced the contents of `vector_file_test.cpp` with one new test. | Weaker. It dropped five tests of damage, erasure and lost slots, and the test of the migration from version 1, while it changed that code. All six are restored unchanged, and pass. |
| The scheduler's test of the order of steps has 4,000 instead of 1,500 rows, and a first search that is not measured. | As strict. That search builds the signatures, which only a first search pays for. The clock is simulated, the minimum of 800 µs stays, and the assertion is the same equality. |
| The fleet driver's test runs at 300 instead of 100 searches a second, from three generators. | As strict: no phase or fault is gone. Its minimum of 300 checked answers is easier to reach, but every phase must still have some, and none may be wrong. |
| The audit sends `Wall-Removal` with some puts, and accepts a 409 for a line that must be refused. | As strict, with a new check. The new action changes what a seed draws. |
| The coordinator's random faults no longer falsify a probe's distances. The tests of probes and guessed thresholds were deleted. | Their mechanism is gone. The simulated nodes now apply late thresholds, under the same seeds and checks. |
| The test of thresholds has a latency objective of 25 instead of 1,200 ms. | Stricter: more timers fire, and the limit on fetches stays. |
| The tests of the background budget, the load monitor, peers' readiness, overdue flushes and narrow filters were deleted. | Their mechanisms are gone. `filter_index_test.cpp` tests the successor of the last. |
| The plan's test expects no texts at 200 instead of 100. | It follows a changed constant, and injects no fault. |
| The test of a delete beside an amendment also filters by another field. | Stricter |
| The replication simulator and the existing fuzzers' checks have new names, and the latency simulator has new scenarios. | No seed, limit or assertion changed. |

## The final source

UndefinedBehaviorSanitizer found two references into empty vectors, in a model that has centers but no axes while it is being fitted. Neither was read.
`4ca1ba1` has both fixes, and these runs used it.

| Run | Result |
|---|---|
| `scripts/test.sh` in a fresh clone | Passed |
| `features` audit, seed 81, 120 s, with 110 faults | No violation in 206,626 requests, with 64,653 checked searches |
| `scripts/test.sh thread` | 23 of 24 unit test programs passed. `index_test` was stopped after 16 minutes, so the smoke tests did not run. |

# What the independent audit covers

## Problem

The audit passed without running three paths. Its replicas had 2,500 rows, and layouts start at 400,000. Its cluster had 5 nodes,
and aggregation starts at 32. It neither restored etcd nor damaged a file.

## Scenarios

`tests/run_fault_test.py` and the audit both inject kills, pauses, partitions, empty and old disks, drains, drift and upgrades.
The first adds full disks and lost etcd members, and
embeds by its own implementation of [the specification](../docs/internals/model-specification.md). The audit has a separate client and checker, which
`tests/audit/test_audit.py` feeds each kind of violation.

| `--scenario` | Adds |
|---|---|
| `direct` | Nothing: 20,000 IDs on 8 shards and 5 nodes, with 48 clients |
| `restores` | Corrupt text packs, and restores of etcd |
| `aggregated` | To `restores`: gateways that scan for each other |
| `large` | To `restores`: 1.1 million IDs on 2 shards, pruning and mass edits |
| `features` | To `aggregated`: documents, requests by filter, collapse by field, re-ranking, conditional and abandoned writes, key changes, metadata in many spellings, model formats 1 and 3, erasures, and leftover processes of another cluster |
| `large_features` | To `large`: the requests and erasures of `features` |
| `damage` | Other faults for `features`: one damaged file on a running or stopped node, then a backup, a drain and a restart |

## Choices

The `large` scenario reuses the workload and the checker with 1.1 million IDs, so pruned answers meet the same concurrent writes
and faults. It reads `driftless_index_pairs_total`, because a run without layouts would pass just as well.

| Checking a search | Result |
|---|---|
| A matrix of all distances between texts | Not possible with 400,000 texts |
| A pass over all states for each search | About 17 processor minutes for the whole check of 45,500 searches |
| Exhaustive distances to the texts, then only the IDs with a text inside the limit | 79 s for those searches, on four shared cores |
| The same in four processes instead of four threads | 6 s for 55,481 searches of a small scenario; with threads that run's whole check took 90 s, on other cores |

To test the checker on real records, one hit was removed from each of 1,000 answers in three runs. It reported 996, 998 and 993.
It allows the omission of an ID whose write overlaps the search; the other 13 were not examined one by one.

## The violation that it found

At `fac6fd6`, the scenario that is now named `restores` ended with two shards blocked, with `--seed 5`. A partition left two replicas
in sync, bits were flipped in a pack of a third shard on one of them, and all processes were killed. That pack took every replica of
the node out of service, and the node kept its database because the two shards needed it. No answer was wrong, and no write was lost.

`15d58d2` lets such a pack fail only its own replica. The repeated runs had only four corrupt disks, so the fix was also checked on
a copy of the blocked cluster's disks: every replica was verified after 7.3 s, and the whole history passed. The case in which the
damaged shard itself needs that node remains; `docs/internals/storage.md` lists it.

## Why `direct` and `restores` are separate

That scenario was then named `direct`. Restores of etcd and corrupt packs had been added to it, and had displaced some of its disk
faults, because a round that restores etcd loses no disk. `58516f8` gave `direct` its original faults back, and moved the mix that
found the violation to `restores`. At `7ca3e93`, `direct` had 25 empty or old disks in 300 s, and `restores` 22.

## The time that `large` needs for its check

With Debian's reference BLAS under NumPy, checking 44,449 searches of `large` took about 8 minutes on four cores, after the clients
had finished. The table above has 79 s for a similar count. Another BLAS library was not timed beside it.

With OpenBLAS (`libopenblas0-pthread`) the distances of 200 searches take about 1 s, so install it for `large`.

## The extension to contracts, erasure and damaged files

The audit of `7ca3e93` had six runs with 1.3 million requests and no violation, and yet that release truncated backups after one flipped
bit, accepted another cluster's gateway, and applied abandoned writes late. It injected none of those faults, and let a write with an
unknown outcome explain any later answer. The scenarios `features`, `large_features` and `damage` add them. The older scenarios keep their
faults and workload, so that their runs stay comparable.

- A document or a delete by filter is recorded as the writes that it stands for. So every search, list and export checks it, with no second model.
- An erasure is checked by the writes' tags in the nodes' files. A search of the raw bytes would pass on compressed data, so the audit
  decodes tables, log entries, packs and dictionaries. Awaiting an erasure takes 20 to 36 s without faults, so one round in five has one.
- `test_audit.py` has a doctored record for each new check. On the real records of one `damage` run, the checker rejected 1,127 of 1,137
  lists with one passage removed, and 928 of 954 counts raised by 2% plus 3. Overlapping writes may explain the others, which were not
  examined. With the erasures' start moved later, it found replaced passages in packs, tables and logs.

### Findings

| Found by | Defect | Fix |
|---|---|---|
| `large` (1 of 37,980 searches), and `features` on six machines (1 of 48,057) | A search missed an unacknowledged write that an earlier read had returned. Beside bulk writes, a deleted passage reappeared in 14 to 58 of 150 rounds, also after `/v1/delete` had replied. `41f7d39` had none. | Reads write their position back; see [scan-fence.md](scan-fence.md). Review found that exports still lacked it. |
| `simulate --declare-lost`, seeds 5008087 and 5009291 | A node that had returned and was in sync still counted as lost during a partition. | The declaration ends for each shard with the node's admission. |
| `simulate --restore-etcd`, seed 5010577 | A dead node's delayed heartbeat completed a majority after a restore, and a short log became the primary. The shard never recovered. | A heartbeat from before the term confirms nothing. |
| Requests with a wall | A document write that got 403 still appended passages to a hidden document. Deleting that document was acknowledged. | Both get 403 and change nothing. |
| Large inputs | A 15 MB document of mixed white space held a worker for 30 s. Sixteen counts with 2 MB filters stalled searches for 1.9 s. | 0.5 s and 0.06 s, on a busy machine |
| A load with power loss | TCP keepalive reported the gateway's reset after 60 s, when the retry period had just ended, so `load` failed without a retry. | The period starts at the first failure. |
| Dates of other programs | `2024-03-01Z`, `2024-03-01+01:00` and offsets with U+2212 matched no range. | They are parsed. |

### Review of the changed fault tests

| Change since `41f7d39` | Verdict |
|---|---|
| The simulator required of a scan only the acknowledged entries, instead of all applied ones. | Weaker, and it hid the first finding. It now also requires every entry that a read returned, which equals the old check for all that a client can observe. Gets keep the old check. |
| Scripted executions send a write to cause an eviction. | As strict: they reach the same configuration before their assertions. |
| Durability and voter changes allow for disks that were declared lost. | As strict: only a declaration activates the exceptions, and the old modes make none. |
| The node tests and the fake cluster use tickets, other IDs and replies per query. | As strict. The fake cluster now reports too many ties itself, since that limit moved to the nodes. |
| The rebuild test overwrites the write-ahead log instead of halving it. | Justified, since half of it can be unsynced. But it left no shortened log, so a case that empties it was added. |
| The test of recovery from any log prefix no longer syncs. | Justified: cutting synced bytes is now damage, which has its own tests. |
| Tests of the tick formula, the node's latency estimate, the choice of a scan method and `replace_code` were deleted. | Their mechanisms are gone. Exactness on isotropic data and replica choice are still tested. |
| The audit's export timeout in two scenarios went from the client's random 0.5 to 4 s to 4 s. | As strict: more exports finish and are checked. |
| The admission test allows 100 instead of 60 ms in an overload, and 230 instead of 170 ms while it begins. | Looser, and not restored. It bounds latency, not correctness, and the product now trades that latency for throughput. |
| Snapshots are tested without vectors, and the test of one erased text became `ErasureTest`. The budget tests follow a new controller. | As strict for what remains of each mechanism. |

### Results

One run each, side by side on a shared 32-core machine with a load average of up to 300.

| Commit | Scenario | Seed, seconds | Requests | Searches checked | Erasures checked | Faults | Violations |
|---|---|---|---|---|---|---|---|
| `6e2808d` | `direct` | 5, 300 | 190,716 | 57,692 | 0 | 253 | 0 |
| `6e2808d` | `restores` | 5, 300 | 190,626 | 71,204 | 0 | 240 | 0 |
| `6e2808d` | `aggregated` | 5, 300 | 189,216 | 64,920 | 0 | 250 | 0 |
| `6e2808d` | `features` | 5, 300 | 204,692 | 67,940 | 3 | 205 | 0 |
| `6e2808d` | `damage` | 5, 300 | 306,885 | 115,233 | 4 | 85 | 0 |
| `6e2808d` | `large` | 5, 120 | 101,595 | 35,375 | 0 | 23 | 0 |
| `6e2808d` | `large_features` | 5, 120 | 178,049 | 62,162 | 1 | 26 | 0 |
| `21d8cda` | `direct` | 6, 180 | 50,801 | 11,018 | 0 | 91 | 0 |
| `21d8cda` | `restores` | 6, 180 | 59,323 | 11,487 | 0 | 89 | 0 |
| `21d8cda` | `aggregated` | 6, 180 | 51,251 | 9,032 | 0 | 89 | 0 |
| `21d8cda` | `features` | 6, 180 | 63,812 | 14,236 | 2 | 65 | 0 |
| `21d8cda` | `damage` | 6, 180 | 60,846 | 15,156 | 1 | 20 | 0 |
| `21d8cda` | `large` | 6, 120 | 113,676 | 39,117 | 0 | 55 | 0 |
| `6e2808d` | `features`, six machines | 12, 240 | 132,843 | 45,272 | 0 | 87, and 10 power losses | 0 |
| `21d8cda` | `features`, six machines | 13, 100 | 77,088 | 23,777 | 0 | 32, and 5 power losses | 0 |

Three power losses of each run hit all six one-core machines. `large_features` on `21d8cda` was stopped during its load, for lack of time.
That load took over 200 s, against about 50 s on `6e2808d`, while the machine's load had doubled. Side by side on the idle machine, both took 24 s.

| Other check | Result |
|---|---|
| `run_fault_test.py` | No violation in 198,789 answers on `6e2808d` (seed 1, 300 s), or in 31,997 on `21d8cda` (seed 2, 180 s) |
| Replication simulator, `b11ae82` | No failure in 1,070,000 seeds: 380,000 default, 350,000 with `--restore-etcd` and 340,000 with `--declare-lost` |
| Power loss of six machines in bulk mode, and again before the replay was durable, `eac08af` | A backup matched all 620,496 acknowledged lines. |
| A flipped bit in a bottom-level table of 400,000 passages with 500-byte IDs | Backups and drained copies were complete. With one replica, the backup failed. |
| Six kinds of damage to each kind of file of a stopped, only replica | No wrong answer. It served everything, at once or once the file was back. |
| One replica away, one lost and one restarted, in 16 variants | All recovered, four of them by the command that `status` named. |
| Eight fuzzers, 5 to 7 minutes each, `fec8e63` | No finding. `storage_fuzzer` reached only 3,196 inputs, and `bundle_fuzzer` 17,882. |
| ThreadSanitizer, `6a29d59`, before the write-back of reads | No race in the product. 295 of 298 cluster tests passed. |

Two of those three tests timed out before they reached a snapshot or bulk mode. In the third, a gateway that had been paused for 10 s applied a put
whose client was still connected. P7 allows that. The likely cause is a pause between the check of the request's age and the start of its deadline.

## The audit after the new fence, attribute tables and text path

A review of all changes from `1311d6d` to `0a5171d` found no wrong answer, loss or leak. It found four mechanisms that the audit did not reach, so the
scenarios with features now have a field with 216 values (a dictionary block holds 16), a filter above 32 KiB, dates with month names, and a check of
temporary packs. Such a pack cannot be decoded without its node's memory, so an erasure must close every one that is older than itself. Three of
six erasures began with 9 to 19 of them open.

### Findings

| Found by | Defect | Fix |
|---|---|---|
| Power loss of a gateway | Its audit file ended in zero bytes, so the next line was not valid JSON: 1 of 135,260 lines. All 59,921 answered gets had their line. | `0a5171d` truncates an incomplete line. Its test passes; the power loss was not repeated. |
| ThreadSanitizer | 29 reports, all on a zstd context or a decompressed block of RocksDB, whose atomics it cannot see. They fail the `thread` stage. | `be711dc` moved the accesses into `libzstd.so`, where they are still reported. `fefa5c6` suppresses that library like LZ4, and the six tests that were repeated then passed. |

### Review of the changed fault tests

| Change since `1311d6d` | Verdict |
|---|---|
| The slow-disk fence test and the admission test have their first limits again. | Stricter |
| A simulated scan reveals its snapshot's position instead of the applied one. | As strict: the product does the same, and the required position is unchanged. |
| The test of an unacknowledged write pauses a member and shortens the visibility timeout. | As strict: it reaches the same state, and expects the same two repeated scans. |
| `check_removals.sh` reports the indexed instead of the applied position as visible. | Stricter, since the mutation is smaller. The script was not run. |
| The damage tests select files in use, the snapshot test forces a transfer, and the erasure test pauses the nodes while it reads. | As strict. The last one cannot see a temporary pack; a unit test and the audit do. |
| The harness waits for paused threads, a controller's state and restarted nodes. Bundles are found by their directory, and a count comes from the oracle. | As strict or stricter |
| The test of `cluster up` waits for `passage_count`, and the new test of long filters subtracts idle time. | Looser, and justified: heartbeats carry that count. Neither injects a fault. |
| The latency scenarios have higher rates, cheaper simulated scans, and the default gateway counts. | Not comparable for latency. Their checks of exactness are unchanged. |

### Results

One run each, four at a time beside the sanitizers on a 32-core machine. A first start on `a164c25` was stopped after about a minute, before any
verdict, to include a later commit.

| Commit | Scenario | Seed, seconds | Requests | Searches checked | Erasures checked | Faults | Violations |
|---|---|---|---|---|---|---|---|
| `baf6e47` | `direct` | 24, 120 | 150,916 | 55,763 | 0 | 105 | 0 |
| `baf6e47` | `restores` | 27, 120 | 159,587 | 55,447 | 0 | 106 | 0 |
| `baf6e47` | `aggregated` | 25, 120 | 160,984 | 52,871 | 0 | 99 | 0 |
| `baf6e47` | `features` | 23, 180 | 245,682 | 93,220 | 2 | 125 | 0 |
| `baf6e47` | `damage` | 26, 180 | 244,002 | 89,485 | 2 | 55 | 0 |
| `baf6e47` | `large` | 22, 75 | 74,171 | 22,507 | 0 | 19 | 0 |
| `baf6e47` | `large_features` | 21, 120 | 165,544 | 56,375 | 1 | 18 | 0 |
| `baf6e47` | `features`, six machines | 28, 270 | 148,842 | 50,602 | 0 | 89, 5 partitions and 14 power losses, one of all machines | 0 |
| `0a5171d` | `features` | 29, 40 | 146,170 | 38,526 | 1 | 21 | 0 |

| Other check, on `baf6e47` | Result |
|---|---|
| `run_fault_test.py`, seed 3, 150 s | No violation in 143,485 answers |
| Replication simulator, built from `a164c25` with the same protocol | No failure in seeds 20,000,000 to 20,399,999, whose mode changed every 10,000. The next 600,000 ran after the audit, 200,000 in each mode, also without a failure. |
| Eight fuzzers, 4 minutes each | No finding. `storage_fuzzer` reached only 2,917 inputs, and `bundle_fuzzer` 11,505. |
| ThreadSanitizer | All unit tests pass. So do the assertions of 17 smoke tests and of 82 tests from other selections, with the reports above. |
| A cluster and a backup of `41f7d39` with 80,157 passages | Both open whole: their new backups hold the same lines, and that release's Python client gets the same hits. Its documented commands that were tried work. |
| That release's tests of the client, commands and backups | 59 of 61 pass. One expects a fitted model to equal the old binary's, and one a refusal of backup format 2, which is now current. |

## The audit of documents, selections, erasure and compatibility after `5c69bda`

### Method

The promises of `docs/guarantees.md` and of the pages on documents, selections, phrases, security and storage were listed first. The new code
for each was then read for a narrow window or an unusual input, and a script aimed at each suspicion. The random scenarios passed on the code
that had all seven defects below: their clients never raced a put or a delete by filter against an amendment, and their wall has no range.

### Findings

Each fix has a regression test. All but the last were run against the code before the fix, and fail there. For the last, the test's workload
grew that gateway by 1,351 MiB and the fixed one by 647 MiB, and its limit is 1,024 MiB.

| Promise | Defect | Cause and fix |
|---|---|---|
| P8 | A key with `allow signed>=2020` sent `signed>=2021`, and got a 400 with the ID and the value of a hidden passage. | The filter dropped the wider of two ranges, which was the wall. The narrower one then reported the values that it could not compare. A condition is now dropped only if it would report them too (`ba9fc30`). |
| P12 | A delete by `document=ID` beside an amendment left a part of the document in 62 of 100 rounds, although both got a 200. | That delete, the only one that the command line has, took no lock. Now 0 of 100 (`afc1fee`). |
| P12 | An amendment removed the wall that a concurrent, acknowledged put had added, in 10 of 100 rounds. Either serial order keeps it. | The amendment wrote what it had read, without a condition. Now 0 of 100 (`afc1fee`). |
| P12 | Deleting the document `café` also deleted its NFD spelling, and the number 10 the document `1e1`. | The field `document` was exempt only from the comparison of dates (`e35ca95`). |
| P10 | A text repair wrote a text back into its pack that was erased after the copy had been fetched. Found by reading, and reproduced in a unit test. | The rewrite now checks that the version is live (`c429ec8`). |
| P14 | An unconfirmed delete with a value and a range with `skip_unreadable` got a 400 about an unknown operator. | The guard split a field's operators into separate conditions (`e35ca95`). |
| P16 | 64 concurrent counts with `group_by` and `distinct` took a gateway to 2.7 GB. | The pairs of a group and a value were not charged to the budget, and a refused request kept its memory until all shards had answered. Now 1.1 GB (`791b296`). |

For the amendment that meets a concurrent put, three options were considered, and only the last was built.

| Option | Verdict |
|---|---|
| Skip the passage, as if the put came later | A concurrent delete by a field of the old version would then remove passages of the new one. |
| Read and write the whole document again | That brings back a passage whose delete was acknowledged, as the first design did. |
| **Send only that passage again, unless it has a field that the amendment would drop, and then answer 503** | A text edit or a delete costs one more read. The client's repetition merges the field. |

A delete by another field, such as `client=acme`, can still remove only a part of a concurrent amendment. Locking all documents, as an update
does, would refuse every document write during a long delete. Each passage still has one order, and `docs/guarantees.md` says so.

### Checks that found nothing

One run each, on a shared 32-core machine with a load average of 20 to 100.

| Check | Result |
|---|---|
| Phrases with format 3's postings against format 1, which reads every text | 1,890 phrases had equal counts, in 12,000 passages. Half were contracts, and half mixed nine scripts with hyphens, apostrophes and invisible characters. |
| `test_selection_under_faults.py`, new, because no fault test used phrases or grouped counts | 2,501 reads equalled their client's model during 80 faults. |
| An erasure during an upgrade with a paused node (4 rounds), a drift repair with a kill (4), and a damaged table (12). In 6 of the last, all nodes were killed 30 to 250 ms after the quarantine began. | No file held a tag, or one of 60 sampled vectors, of the 300 passages that each round deleted. The same search found those of live passages. |
| 224 spellings of names, numbers and dates, as stored values and as operands of `deny`, before and after an upgrade from `5c69bda` | Everything that was hidden stays hidden. |
| Floods of 4 to 24 requests: long phrases, 10,000 document IDs, 150,000 removed fields, 63 MiB of blank or invalid lines, gzip bombs, 900,000 clauses, and abandoned documents | Every search beside them got a full answer. |

### Compatibility

Each release's own binary loaded 80,457 passages into 4 shards on 3 nodes, deleted and edited some, and took a backup. Then all its processes
were killed, and `afc1fee` opened the directory. That release's Python client compared the answers.

| Check | `5c69bda` | `41f7d39` |
|---|---|---|
| Searches with equal IDs, distances, scores and texts, in the reopened cluster and in the restored backup | 505 of 505 | 303 of 303 |
| Gets, and for `5c69bda` the list of all passages | Equal | Equal |
| Upgrade to format 3 beside searches and writes, with a node killed meanwhile | 975 searches, all full and exact | 1,090 searches, all full and exact |
| Files with an erased name after that upgrade and `erase --wait` | None, although the old model had spelled it | None |
| A cluster that was killed during a model upgrade | The upgrade finishes. | Not run |

Of 300 tests of `5c69bda` for its client, commands, API, backups and walls, 294 pass against the new binary, with their model fitted as format 2.
Two enumerate the routes, two name a thread that is gone, one expects format 2 as the default, and one stores an ambiguous date. The last two
are changes that the changelog lists.

### Review of the changed fault tests

| Change since `5c69bda` | Verdict |
|---|---|
| The coordinator's test under random delays accepted a 429 for any search, where every search had to be answered. | Weaker. A late shard now gives a 429 by design, but 900 refusals in 1,000 would have passed. A refusal now needs slow replies, and their number is bounded: there were 18, and 614 in the new wide variant. |
| The audit's fitted models became format 3 with the default, so no scenario used format 2, and `large` no longer reached its layouts. | Weaker. The scenarios without features now upgrade between formats 2 and 3. `run_fault_test.py` uses only format 3. |
| The new drift kinds lengthen the lists from which both fault injectors draw. | A seed gives other faults than before, so old and new runs are not comparable. No kind was removed, and the rate is the same. |
| The audit confirms a repeated delete by filter, and its `deleted_count` may include one abandoned put. | As strict: the guard refuses the repetition otherwise, and the abandoned put is a new fault. |
| The simulated storm's repair costs 260 instead of 700 ms, its fleet has 201 instead of 400 nodes, and the largest fleet is half as wide. | An easier workload, for the new design's fleet. With 700 ms, no answer is wrong or refused, but 91% instead of 50% are partial, which fails the test. Since undone: both tests have their earlier nodes, cores, gateways, duration and repair cost again, and pass. They simulate format 3's scan costs. |
| Damaged packs no longer expect a rebuilt node, and a damaged text is `kUnavailable`. | As strict: `test_damaged_texts.py` damages every node, and the test of a blocked shard now deletes a state row. |
| A long filter is parsed by the gateway's shared workers, instead of a thread of its own. | Weaker for other requests, but not for searches. `test_request_limits.py` checks that a document write still succeeds beside such filters. |
| The latency simulator's calibration against `41f7d39`, and the tests of the former replica choice, were deleted. | Their mechanisms are gone. |

### Results of the scenarios

| Commit | Scenario | Seed, seconds | Requests | Searches checked | Erasures checked | Faults | Violations |
|---|---|---|---|---|---|---|---|
| `1f4d4a2` | `features` | 31, 180 | 176,364 | 51,734 | 2 | 122 | 0 |
| The first six fixes, before their commits | `damage` | 32, 240 | 288,922 | 107,575 | 4 | 85 | 0 |
| `fa558ae` | `direct` | 33, 120 | 65,452 | 13,857 | 0 | 82 | 0 |
| `1364ce9` | `damage` | 35, 150 | 73,333 | 20,119 | 1 | 30 | 0 |
| `1364ce9` | `features` | 34, 200 | 66,335 | 10,618 | 2 | 93 | No wrong answer, but 3 clients timed out |
| `1364ce9` | `features`, repeated | 34, 200 | 226,522 | 81,118 | 2 | 161 | 0 |

The run that failed had a load average of about 120 on 32 cores. Two clients got no update through within 120 s, and one no delete by document.
The median plain write took 0.2 to 2 s, the clients abandon a request after 0.5 to 4 s, and a write under the document lock needs at least
three writes in sequence. An abandoned request also loses its position in the lock's queue, and a waiting update blocks all later document writes. In
the repetition, with the same seed and limits, the load fell to 20. Document writes succeeded 4 to 6 times in 10 s while the median plain write
took 0.16 to 0.34 s, and mostly over 100 times once it took 0.03 s. So a saturated cluster starves document writes whose clients have short timeouts.
[filtered-write-locks.md](filtered-write-locks.md) has the fix, and its limit.

The check of `5c69bda` above, with its upgrade to format 3, and the comparison of phrases were repeated on `1364ce9`, and found nothing.

### Power loss on separate machines

`dcfe83b` ran on six two-core machines for 160 s with seed 41, through 8 power losses, three of them of all machines, one partition, 78 drifts
and 10 upgrades. The audit found no violation in 227,890 requests, among them 80,948 checked searches. This mode checks no erasure, because its
client cannot read the nodes' files.

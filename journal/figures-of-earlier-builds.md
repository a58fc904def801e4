# Figures of earlier builds

The manual has only the latest measurement of each kind. These are the figures that a later one has replaced, beside those with which they were compared.

## One node and small clusters

[performance.md](../docs/performance.md) has the setups and the commands. 0.2.0 and 0.3.0 ran alternately with one model.

### A node of a large cluster

| Traffic | | 0.3.0 | 0.2.0 |
|---|---|---|---|
| Mixed, 1,500 a second | Node's processor time per search, ms | 0.77, 0.72, 0.69 | 1.43, 1.64, 1.53 |
| | p99 at the client, ms | 6.1, 6.2, 5.9 | 9.2, 10.6, 10.4 |
| Conjunctions, 1,000 a second | Node's processor time per search, ms | 1.16, 1.31, 1.27 | 3.90, 4.15, 4.15 |
| | p99 at the client, ms | 7.3, 7.6, 8.0 | 12.4, 15.1, 14.5 |

### Memory, disk and restart

| `5d539f9a` | | 0.3.0 | 0.2.0 |
|---|---|---|---|
| 30 million passages on six cores, one run | Load, s | 214 | 182 |
| | Memory, bytes a passage, before and after a restart | 198, 190 | 245, 239 |
| | Disk, bytes a passage | 379 | 538 |
| | Restart, s | 39 | 57 |
| 5 million passages on four cores | Memory and disk, bytes a passage | 255 and 385 | 282 and 539 |
| | Restart, s | 8.4, 7.9, 7.9 | 12.8, 12.7, 12.4 |

### A load

Release 0.4.0 loads faster. On a busy Emerald Rapids machine, `bench corpus --documents | load --documents -` wrote 2.4 million passages to six shards of a node on four cores, in alternating runs.
In one run of 2.5 million passages without documents on one shard, it took 35 s and 44 µs a passage, where 0.2.0, which has no word index, took 37 s and 37 µs.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Load, s | 30.2, 29.8, 29.3 | 34.8, 30.7, 29.1 |
| Node's processor time until it is idle, µs a passage | 51, 50, 50 | 62, 54, 51 |
| Peak memory, MiB | 1,665, 1,612, 1,653 | 1,559, 1,641, 1,596 |

After a load of 5 million passages, a node with four threads worked in the background for about 38 s under an earlier build of 0.3.0, and for 8 to 11 s under 0.2.0.

### One shard

| `ea1ae757`, suite `phrases` | 0.3.0 | 0.2.0 |
|---|---|---|
| Mixed capacity, searches/s | 4,518, 5,675, 5,533 | 4,187, 4,187, 3,250 |
| At 3,000 a second: the node's processor time per search, ms | 0.55, 0.52, 0.50 | 0.61, 0.65, 0.59 |
| The gateway's, ms | 0.40, 0.37, 0.37 | 0.39, 0.43, 0.38 |
| p99 at the client, ms | 14, 8, 13 | 41, 18, 46 |

| `5d539f9a`, suite `shard` | 0.3.0 | 0.2.0 |
|---|---|---|
| Mixed capacity, searches/s | 3,597, 3,784, 3,333 | 3,507, 3,507, 2,937 |
| With an outdated model (profile `stale`) | 4,405, 3,881, 3,333 | 3,419, 3,169, 3,689 |
| Only conjunctions | 2,522, 3,333, 3,980 | 2,338, 2,167, 2,792 |
| k = 100 | 1,057, 1,170, 1,200 | 1,200, 1,084, 980 |
| Mixed at 3,000 a second: the node's processor time per search, ms | 0.61, 0.63, 0.64 | 0.74, 0.73, 0.74 |
| The gateway's, ms | 0.44, 0.43, 0.44 | 0.46, 0.46, 0.46 |
| p99 at the client, ms | 108, 26, 47 | 69, 97, 39 |

The first whole version (`4195312`) compared each query with every passage. In an earlier measurement on four Zen 3 cores, with a model of format 1, it answered at most 246, 230 and 229 mixed
searches a second, and met 50 ms at no rate.

### Batch searches

0.3.0 (`5d539f9a`) had capacities of 5,629, 6,370 and 6,640 searches a second.

| `timeout_ms` | The batch's share of the remaining capacity | Interactive p99, ms |
|---|---|---|
| 10,000 | 123%, 97%, 95% | 37, 33, 33 |
| 1,000 | 108%, 104%, 96% | 40, 32, 46 |

### Phrases

This is one run of 0.3.0 (`ea1ae757`), with the setup of [phrases.md](../docs/phrases.md#figures). The slowest plain search beside them took 8 ms.

| Condition | Count | Search |
|---|---|---|
| None | | 1.3 ms |
| An order number | 4 ms | 1.7 ms |
| A company's name | | 4.7 ms |
| `as is` | 16 ms | 12 ms |
| The median of 50 phrases of two words | 15 ms | |
| The slowest of them | 137 ms | |
| `change of control` | 54 ms | 20 ms |
| `indemnif! /5 negligence` | 31 ms | 36 ms |
| `of the company`, which a fifth of the passages have | 2.4 s | |
| The 100,000 contracts | 89 ms | |
| The contracts that lack `force majeure` | 149 ms | 16 ms |
| The contracts that have `of the company` | 0.57 s | |

### Walls

The two clusters of 0.3.0 (`5d539f9a`) shared six cores. On 400 shards, the writes' p99 was 34 to 42 ms with the changing walls, and 6 to 9 ms without.

| Traffic | Passages | Shards | With walls, relative to without | Median time of a change, ms |
|---|---|---|---|---|
| 400 mixed searches a second | 400,000 | 4 | 0.97, 1.12, 1.04 | 20 and 19 in the last two |
| 200 writes a second, a tenth of them deletes | 400,000 | 4 | 1.09, 1.17, 1.04 | 17, 20, 18 |
| 150 mixed searches a second | 200,000 | 400 | 1.08, 1.11, 0.97 | 63, 71, 58 |
| 100 writes a second | 200,000 | 400 | 1.17, 1.00, 0.99 | 55, 53, 56 |

### Documents

| Median write, ms | 0.3.0, 4 shards | 0.3.0, 400 shards | 0.2.0, 4 shards |
|---|---|---|---|
| New long document | 14.3, 13.1, 13.3 | 12.8, 13.2, 12.4 | 30.8, 35.4, 32.7 |
| Amendment of a long document | 18.0, 16.5, 14.6 | 12.6, 14.4, 13.5 | 35.0, 26.3, 35.4 |
| New short document | 6.0, 7.4, 5.3 | 5.5, 7.0, 5.8 | 21.9, 18.4, 21.4 |
| One passage | 3.8, 5.7, 3.6 | 4.4, 5.1, 4.9 | 7.0, 3.3, 4.0 |

| On 4 shards | 0.3.0 | 0.2.0 |
|---|---|---|
| Load of 2,000 long files, passages/s | 51,631, 62,541, 57,933 | 10,281, 11,313, 10,504 |
| Load of the same passages without documents, passages/s | 58,155, 59,792, 62,019 | 56,003, 62,926, 65,825 |
| Median update of 500 of 3,000 documents (37,000 passages), ms | 1,226, 1,218, 1,503 | 3,695, 3,690, 3,417 |
| Median delete of 500 of them, ms | 379, 433, 436 | 2,373, 2,300, 1,929 |
| Slowest of 100 searches a second while a 16 MB document is written, ms | 26, 29, 31 | 22, 32, 22 |
| The same while it is amended, ms | 10, 14, 15 | 65, 31, 42 |
| Five passages of that document, median in ms | 1.9, 1.7, 2.0 | 298, 272, 214 |
| Five passages of a document with 50 paragraphs, median in ms | 2.3, 1.5, 1.8 | 4.8, 3.8, 2.8 |

On 400 shards and four cores, 0.3.0 loaded 3,000 short files in 1.6, 2.3 and 1.6 s.

### Backups

0.3.0 wrote a repository, and 0.2.0 an export.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Full backup, s | 1.01, 1.02, 0.87 | 8.78, 7.13, 7.83 |
| Its size, MB | 94 | 97 |
| p99 of the searches beside it, ms | 23, 22, 21 | 16, 15, 20 |
| Upload after 0.15% of the documents have changed | 0.17%, 0.17%, 0.21% | 100% |
| Restore, s | 5.5, 4.9, 5.0 | 7.5, 7.2, 6.6 |

### During and after a bulk load

The first two columns are for 0.4.0.

| | p99 of 5 s, ms | Missed | With 0.3.0 |
|---|---|---|---|
| During the load, which takes 64 to 66 s (`f779541f`) | Up to **415** | **0.6 to 0.9%** | Up to 738 ms, with 21 to 37% missed, for 39 to 47 s |
| The first 5 s after a load without searches | **345 to 423** | **3.8 to 8.9%** | 221 to 534 ms, with 28 to 55% missed |
| The next 5 s | 28 to 42 | 0 | 186 to 255 ms |
| The 5 s after those | 29 to **51** | 0 | 99 to 172 ms |

Without searches, that load took 20 to 23 s, against 18 to 20 s under 0.3.0.

### Searches during a load

On a Zen 3 machine, `driftless load` wrote 400,000 passages of 75 random words to 400 shards on three nodes, each with `--node-threads 2`. Meanwhile, a
client started about 20 searches a second without waiting for replies. The clients and all servers shared six cores. No answer was partial.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Searches sent | 291, 305, 303 | 244, 252, 245 |
| Refused with 429 | 0, 0, 0 | 0, 12, 1 |
| Median latency, ms | 18, 19, 18 | 123, 128, 198 |
| Highest latency, ms | 311, 283, 264 | 818, 841, 835 |

### Loading files

These are for a development build of 0.3.0. [sync-planner.md](sync-planner.md#cost) compares 0.3.0 with 0.4.0.

| Seconds | First load | Reload | `--sync` |
|---|---|---|---|
| 4 shards on three nodes | 1.34, 1.21, 1.35 | 1.52, 1.49, 1.50 | 0.38, 0.40, 0.35 |

### The index alone

| Processor time per search in each run, ms | 0.4.0 | 0.3.0 |
|---|---|---|
| Mixed, asked as one of 32 groups, with a threshold like the [sample's](../docs/internals/search-sample.md) | 0.19, 0.21, 0.18 | 0.21, 0.22, 0.20 |
| The same with only conjunctions | 0.47, 0.41, 0.39 | 0.59, 0.51, 0.48 |
| Mixed, asked for all hits without a threshold | 0.38 | 0.40 |
| The same with only conjunctions | 0.74 | 0.81 |

## 2 billion passages

[scaling.md](../docs/scaling.md#full-size) has the setup, and [where-the-time-goes.md](where-the-time-goes.md) the analysis. The rows are in the order of their runs, on the same data.
The clients did not hedge with 0.3.0. The hosts hide any difference in latency between the releases.

| Servers | Withheld from the nodes | p50, ms | p99, ms | p99 of the bare messages |
|---|---|---|---|---|
| `1d7a425f`, which precedes 0.4.0, directly after the load | 7% | 20 | 47 | Not run |
| 0.3.0 | 3% to 5% | 20, 16, 17, 18 | 46, 37, 38, 42 | 29 to 34 |
| 0.4.0 (`3469ddfe`) | 7% to 10% | 32, 27, 26, 29 | 70, 67, 51, 69 | 32 to 49 |
| The same, with `--no-hedging` | 8% to 11% | 28, 25, 31 | 61, 102, 69 | |
| 0.4.0, some minutes later | 11% to 12% | 32, 42 | 75, 122 | 40 to 69 |
| 0.3.0 again | 14% | 42, 40 | 106, 113 | 58 to 76 |

| Traffic or event | 0.3.0, with 5% to 8% withheld | 0.4.0, with 10% to 15% withheld |
|---|---|---|
| k = 100 | p99 of 57 ms, all answered | 112 ms, all answered |
| Each search has a conjunction | 65 ms, all answered | 125 ms, all answered |
| 3,500 writes/s for 25 s, all accepted | 596 ms in the first 5 s, while a client opened connections, and then 53 to 59 | Two runs: 1,589 and 636 ms, and then 138 to 799. One missed 0.9%. |
| A zone's nodes are cut off for 15 s | 70 to 88 ms in each 5 s, and none refused | 148 to 277 ms, and 0.7% of the run refused |
| Every vector of 30 shards drifts | 162 ms as it began, and then 45 to 67. 0.1% refused. Full answers 37 s after the repair began. | 228 ms, and then 63 to 137. 0.2% refused. Full answers after 43 s. |
| 30% of the vectors of a group's 13 shards drift | Not run | 260 ms, and then 61 to 177. 0.2% refused. A node had repaired 10 shards when the run ended, after 3.5 minutes. |

## Reading files

[files.md](../docs/files.md#measurements) has the method. "Missed" is for the readers of 0.3.0, and the last column for 0.2.0 after `pdftotext -layout`.

| Files | Source of the sentences | Sentences | Missed | Missed by 0.2.0 |
|---|---|---|---|---|
| 96 Word contracts and policies | pandoc | 8,325 | 0 | Not measured |
| The same, printed by LibreOffice | pandoc, on the Word file | 8,325 | 3 | 185 |
| 47 of them, set in two columns | pandoc, on the Word file | 3,840 | 19 | 2,355 |
| 48 published PDFs, from Word, Acrobat, Google Docs and others | Their tags, which the reader does not use | 4,062 | 47 | 341 |
| 10 PDFs with two or three columns, printed by Chromium | The printed passages | 3,741 | 10 | 2,121 |
| 10 PDFs with tables of long cells, printed by Chromium | The printed passages | 3,561 | 7 | 1,436 |

# A search's processor time outside the scan

**Problem.** One core, shared with the controller and etcd, should carry 6,000 searches/s at k = 10, which allows 167 µs each. With
model format 2 the gateway took about 150 µs and the other two 7, and it refused searches. All runs here are through HTTP, on one
shard of 50,000 passages and a shared AMD EPYC (Zen 5) virtual machine with five cores.

| Part of 142 µs, by `perf` | µs | Estimated floor |
|---|---|---|
| Embedding ten hits, the query and two sentinels | 55 | 35, at the speed of a large batch |
| The kernel: one read, and 10 KB sent over loopback | 29 | 25 |
| Allocation and copying | 16 | 3 |
| HTTP, JSON, protobuf, coroutines and the coordinator | 42 | 12, for 100,000 instructions with warm caches |

No function of the last row exceeds 1.1%. It runs at under one instruction per cycle, probably because embedding five searches' hits
replaces the whole L2 cache. The machine has no performance counters to confirm that.

## The gateway

The machine's speed varies by 20% between runs, and a gateway with spare time forms smaller batches, which cost more. So small
changes were compared with two clusters whose gateways share one core. Equal binaries then differed by 0.1%.

| Change | Time per search |
|---|---|
| [Integer projection and spread prefetches](embedding-speed.md), in three alternating runs | -7% |
| Together, likewise: texts moved through an arena message, equal hits embedded once, faster JSON formatting | -2%, within the noise |
| HTTP sessions resume inside their socket callbacks | -0.5% |
| Each response is sent right after its verification, while it is in the cache | +7%; rejected |
| The response is written and freed without a turn of the loop | 0%; rejected |
| A turn of the loop before formatting, or before embedding the query | +1% each; rejected |
| jemalloc trims its thread caches less often, or uses huge pages | 0%, +4%; rejected |

I expected immediate sending to win. Running each stage for all searches of a batch matters more.
Side by side, the kept changes save 6% to 9% at k = 10 and 6% to 8% on the mixed profile. Three alternating runs at the full rate:

| Traffic and model | Version | Gateway, µs | p99, ms | Full answers |
|---|---|---|---|---|
| k = 10 at 6,000/s, format 2 | Before | 151, 145, 157 | | 93% to 98% |
| | After | 141, 146, 141 | 82, 22, 38 | All |
| Mixed at 3,000/s, format 2 | Before | 247, 238, 204 | 23, 16, 15 | All |
| | After | 248, 238, 248 | 44, 46, 14 | All |
| k = 10 at 6,000/s, format 1 | 41f7d39 | 122, 129, 117 | 21, 226, 12 | All |
| | After | 125, 121, 121 | 20, 14, 12 | All |

The mixed runs show no gain. With batches fixed at 3 ms they went from 235, 240 and 223 µs to 216, 219 and 209.
At 6,000/s the core is 90% busy, which leaves too little slack.

## The node

Reading ten texts takes 68 µs, against 33 before they were compressed. On a large shard it took 200, because the scan evicts the
dictionaries, and each lookup in zstd's entropy tables waits for the previous one. Microseconds to decompress a row, in batches of
40 with 32 MB read between them, two runs:

| Dictionaries | Plain | Tables prefetched | **Tables read** |
|---|---|---|---|
| 38 | 15.7, 9.4 | 9.6, 5.6 | 7.7, 4.1 |
| 9 | 6.7, 5.5 | | 4.7, 4.1 |
| 3 | 5.3, 6.1 | | 4.4, 4.8 |

On 2.5 million passages with 19 dictionaries, that cut the time in zstd by 37% in one profile. Reading a dictionary's whole content
too lost with nine dictionaries or ten rows. Decoding right behind the dictionary, which avoids a call of `memmove` per match,
gained 28% with one cached dictionary and 6% with 38. The node's event loop, with code confirmation, has a flat profile.

## Beside a scan of 5 million passages

The aims were 70 µs on the node and 100 on the gateway at k = 10, and 6 µs a hit on each. **All were missed.** The scan evicts the shared
cache, and a first touch of a cold object took about 0.4 µs by our estimate, so the costs are chains of cache misses. Callgrind counts only
about 110,000 instructions a search outside the embedder. Equal runs differ by 20%, and each figure is one run of 2 or 3 s, with format 1.

| µs | Before | After | Estimated floor |
|---|---|---|---|
| Node, texts of a search at k = 10 and 3,500/s | 100 | 88 | 50: ten reads of 3.5 and decodings of 1.3 |
| Node, event loop | 31 | 29 | |
| Node, a hit at k = 100 | 11.1 | 8.7 | 5 |
| Gateway, k = 10 at 3,500/s | 171 | 113, 151 | 95: embedding 40, the kernel 33, the rest 20 |
| Gateway, a hit at k = 100 | 8.3 | 6.0, 7.1 | 5 |

The "after" figures of the node include some of the scan's own copying and system calls. Each change's gain is that of its functions in the profiles:

| Change | µs a search at k = 10 |
|---|---|
| Offsets prefetched for a whole reply | 8.4 to 4.2 |
| zstd decodes right behind a leased copy of the dictionary, without `memmove` | `libc` from 16 to 5 |
| One dictionary a shard, read into the cache first; reads sorted by version | zstd with `memmove` from 33 to 27 |
| Packs written in aligned pieces, which the page cache keeps as large folios | `xas_load` from 8.6 to 4.6, with 2 MiB. We kept 256 KiB, unmeasured, since freeing huge pages stalls a virtual machine. |
| The scan thread reads cached texts itself | No processor time. A read thread had waited 0.25 to 1.1 ms for a core. |
| The texts of a reply share one buffer | Gateway's allocator, copies and protobuf from 22 to 13.5 |
| HTTP handlers run inside the session's coroutine | About 3. Sending at once then cost 9 more in wake-ups, so the session yields first. |
| Larger jemalloc thread caches, with or without huge pages | Allocator from 9 to 5.5, total unchanged; rejected |

Not built: mapping the packs would save about 30 µs, at the costs in [text-storage.md](text-storage.md). Sampling the hits to verify would
weaken detection, and memoizing their codes would help only on a small corpus.

With the packs evicted every 0.1 s at 1,000 mixed searches/s, p99 was 31 ms before, and 45 and 67 ms after, at unchanged medians. The old reads
cost 460 µs a search, two thirds of it in the kernel, so four read threads were not the limit. Each run began by freeing 1.7 GB, which may
itself stall the machine. The cause of that tail was not found.

## Where a node's time goes in format 3

The index alone took 0.45 ms a mixed search, and a node 0.9 ms. This is the gap, by `perf` through HTTP on 5 million passages, with the node on
four cores of a busy 32-core Zen 5 virtual machine, at `6ae5135`. A mixed search has about 18 hits. Each column is one profile of 4 s.

| µs a search | 2,500/s | 4,200/s, saturated | k = 100, saturated | Estimated floor for 18 hits |
|---|---|---|---|---|
| Index, with its copies and allocations | 520 | 480 | 1,040 | |
| Decompressing texts | 44 | 38 | 212 | 23, with warm caches |
| Reading them from the page cache | about 50 | 36 | 200 | 11, with warm kernel structures |
| Locating, checking, copying and encoding them | 33 | 40 | 225 | 10 |
| Witness | 22 | 14 | 20 | 5 |
| Sockets, wake-ups and the rest of the event loop | about 140 | 50 | 190 | 25 |
| The profile's writes, and layouts | 55 | 35 | 135 | |

So most of the gap below saturation is wake-ups, which vanish when they would matter. At saturation it is texts, at 6 µs each. The fence and
RocksDB hardly appear. A shard has 610 packs, and each read misses the cache on the pack's file, inode and page index, one after another.

| Change | Gain |
|---|---|
| A buffer for each reply instead of one for the batch, reference counts taken after the copies, and prefetched packs | About 5% of the texts' time, relative to the reads in the same profile. That is 1% of the node's, and below the noise of a capacity run. |
| [Cheaper query embedding](embedding-speed.md) | The witness of a 12 kB query takes half the time. |

| Not built | Would save, µs of 700 | Why not |
|---|---|---|
| Mapping the packs | 30 | A cold page would block a scan thread, and every text that was read would count as resident memory. |
| Sending the compressed frames, and decompressing only the winners on the gateway | 60, and two thirds of the reply's bytes | Each gateway would need every replica's dictionary, about 200 MB at 400 shards, and erasure would have to reach them. |
| Writing a large RPC reply without a copy | 3 | Too little for a second kind of queue entry. |

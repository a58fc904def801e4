# The full-size run of 0.3.0

## Question

On 2 billion passages and 648 cores, how far is each phase from the hardware's limit, what do the machines do meanwhile, and why are the last ones last? At which rate does the cluster
saturate, and which traffic does it handle worst? Only the full size has both 32 groups and 65 million passages a node. One group of three nodes rehearsed the scripts and the load first.

## Result

**The objective was missed, before and after the speed work: p99 was 80 to 550 ms at 6,000 searches/s.** The hosts withheld 9% to 16% of the nodes' cores and 13% to 23% of the gateways'.
In [the run that met it](full-size-on-96-nodes.md), they withheld 3% and 9%. A program that only sends the messages had a p99 of 40 to 65 ms this time, and once 97, against 28 to 43.
None of 1,300 answers, from all 24 runs, differed from an exhaustive search.

"Before" is `1c9cd23f`, which also loaded the corpus. "After" is `8761ea18`, restarted on the same data. The machines were 96 nodes and 12 gateways with six AMD EPYC cores each, with TLS, API keys and the audit log.
[`bench/results/full-8761ea1`](../bench/results/full-8761ea1) has the reports, and its `tables.md` every interval. The run took 79 minutes, or 885 core-hours.

## The table

The shares are those of all nodes' cores, until 90% of the nodes had finished. "Kernel" is the servers' system time, for sockets and files, and "network" the interrupts and tunnels.

| Phase | Took | Limit | 50%, 90%, last | Computing, kernel, network, disk, stolen, idle, in % | Idle cores waited for | Why the last were last |
|---|---|---|---|---|---|---|
| Load, before | 2,544 s | 240 s | 1,620, 1,925, 2,544 s | 56, 8, 4, 1, 6, 25 | Their group's slowest replica, and then the other groups | A slower machine. One node lost 1.9 cores to its host, and took 158 µs a row against the median 111. Its two peers idled 2 cores each. |
| Index after the load, before | 115 s | 12 s | 0, 0, 115 s | 75, 5, 1, 0, 1, 18 in the rehearsal | | The group that finished its load last. The others had built theirs meanwhile. |
| Restart of all servers, after | About 350 s | 41 s | Under 116 s, about 240 s, about 350 s | 24, 6, 2, 1, 10, 58 over 270 s | The other nodes | Slower machines: two of the last three were losing 38% and 57% of their cores. |
| Storm's repair, before | 77 s | 4 s | 32, 47, 77 s | 47, 8, 5, 0, 15, 24 | Not measured; the repair is throttled | Slower machines: the last tenth lost 2.7 cores against 0.8, and a fixed computation took them 1.5 times as long. |
| Storm's repair, after | 58 s | 4 s | 31, 47, 58 s | 45, 8, 5, 0, 15, 28 | The same | The same, with 1.9 cores and 1.3 times |

| Searches | Typical, ms | p99, ms | Limit: p50 and p99, ms | The same shares | The slowest 1% of the best run, in ms |
|---|---|---|---|---|---|
| 6,000/s, before, just after the load | 34, 29, 29 | 299, 121, 80 | | 30, 4, 4, 0, 9, 52 | 40 for the nodes' messages, 24 between client and gateway, 17 in the scan |
| 6,000/s, before | 37, 33, 38 | 103, 91, 186 | 15 to 22, and 41 to 65 | 30, 4, 4, 0, 11, 50 | 58, 35 and 15 |
| 6,000/s, after | 41, 40, 40 | 143, 550, 122 | 12 to 24, and 40 to 97 | 27, 5, 4, 0, 16, 49 | 37, 58 and 17, and 34 in the client |
| 6,000/s, `b8ee14e2` on quieter hosts | 20, 17, 17 | 39, 35, 34 | p99 of 28 to 43 | 34 busy, 3 stolen, 63 idle | 20, 11 and 5 |

So the searches mostly wait, for machines whose host has taken their cores. In one run, the gateways that lost under half a core had a p99 of 85 to 97 ms, and those that lost over one 95 to 235.
A gateway's cores were 15% computing, 4% kernel, 16% network, 20% stolen and 44% idle. It receives 115 KB for a search.

### How the limits were counted

They are estimates. Those of computing add up the fastest times that each unavoidable step has had alone, so the true limits are lower still.

| Phase | Count |
|---|---|
| Load | A node has 62.5 million rows and six cores. [Embedding](embedding-speed.md) takes 4 µs, [compression](text-compression.md) 4.7, the [word index](word-index.md) 13 and the [layout](layout-building.md) 1.7. Writing 24 GB once at 150 MB/s would take 160 s. |
| Index | One merge of 30 million rows at 2.3 µs, on six cores |
| Restart | A node read 13.4 GB, and [such disks](write-path.md#three-replicas-at-120000-passagess) give at most 330 MB/s. Its layouts need 21 s, at 2 µs a row. It used 450 core-seconds. |
| Repair | A node embeds a third of 5 million rows and lays out all, on the four cores that the searches leave. It used about 56 core-seconds. Its 0.5 GB of copies need 3 s. |
| Search | The prototype's `no-scan`, between the runs and on the same machines: the same fan-out with no TLS, scan or texts. Three runs from each client. |
| Capacity | The scan's cache misses cost 4 to 6 core-ms a search, which would allow about 100,000/s on 576 cores. |

## At the limits

Each row is one run.

| Traffic | Before | After | What limits it |
|---|---|---|---|
| Mixed, 9,000/s | All answered, p99 444 ms | All answered, p99 107 ms | |
| Mixed, 12,000 and 15,000/s | 10,200 answers/s | 11,100 and 10,600 answers/s | The slowest group. The busiest node used 5.4 cores, while 35% of all were idle. On quieter hosts, `b8ee14e2` answered 14,900/s. |
| Only conjunctions, 6,000/s | Not run | 5,600 answers/s, p99 152 ms | The scan: 53 core-ms a search instead of 22 |
| k = 100, 6,000/s | Not run | 5,700 answers/s, p99 1,651 ms | Bytes: a gateway received 132 MB/s and sent 59. The slowest searches waited in the clients. At 3,000/s, p99 was 102 ms. |
| A zone is cut off for 15 s | 25% of the 35 s run refused; p99 of 420 to 1,190 ms each second | 0.19% refused; p99 of 1,380 ms for 2 s, then 70 to 370 | Fences without a floor fell from 9,900 to 420 a second. The first 2 s are unexplained. |
| 30 shards drift | Full answers after 78 s | After 55 s; p99 of 77 to 161 ms per 5 s, and 282 as the drift began; 0.3% refused, nearly all in that second | Exactly the drifted shards were left out. |
| A node stops | Not run | p99 of 98 to 125 ms per 5 s, and 115 in the 5 s before; none refused | |
| 3,500 writes/s for 30 s | Not run | Searches' p99 of 80 to 156 ms per 5 s. Writes: p50 117 ms, p99 1,976. | None was refused, but the generator dropped 1.3% because too many were open. |

**What the speed work gained is visible only in processor time.** At 6,000/s, a search took 33.1, 32.8 and 33.4 core-ms on the nodes before, and 29.7, 29.9 and 29.3 after. On the gateways it took 2.54, 2.48 and 2.48, and then 2.37, 2.34 and 2.30.
The latencies of the two builds cannot be compared: they did not alternate, and the hosts' contention grew between them. The medians of the repair are equal, so its shorter tail may be the hosts' too.

## What went wrong in the run

- **Two node machines were lost,** one while idle and one under traffic. The provider either took them back or found them out of memory; their logs went with them. No answer was partial because of it.
  Each was replaced with an empty disk. The first copied its 12 replicas in 400 s, and was verified within 630 s. So every run before, and no run after, had a node that was missing or copying.
- **The hosts also starved the clients,** by up to 4.3 of 6 cores. One dropped most of its searches in the storm before, whose latencies are therefore void, and supplied no log for the zone's run.
  The runs after used three other client machines, which lost up to 2.3 cores, and the control machine sent only the 30 searches a second from which answers are checked. Where `client` dominates a tail, connections were being opened.
- The restart outlasted the driver's timeout. Its times are from polls of the share of verified replicas, and the last is inferred from the start of the next run. One gateway had not loaded its sample by then.
- The load's tail cost 10 minutes. That left no time for a node's return, for a burst of minutes, or for the hard traffic on the earlier build.

## What stands in the way

1. **A group loads at the speed of its slowest replica,** although a majority acknowledges a write. Letting that replica lag and catch up later would move its work, not remove it. Copying finished packs and word segments to it would remove about 40%. Moving whole shards to the groups that have finished needs spare disk.
2. **A row costs 111 µs to load, five times its four unavoidable steps.** The word index has 31 µs, applying 17, the packs 13, layouts 12, and RocksDB's flushes and compactions 15. No single change halves it.
3. **A search waits for the slowest of 32 messages, and for one gateway.** Hedges were under 4% of the requests, and cannot help while the gateway's own host stalls. The bare fan-out misses 50 ms at p99 in some runs on such hosts, so the objective needs dedicated cores or fewer groups.
4. **A gateway spends almost as much on its network path as in its own code.** It receives 109 texts a search, most of which lose the merge. A fetch would save those bytes for a second round trip, which is what these hosts make expensive.
5. **Capacity is that of the slowest group,** because a group's shards can go to only three nodes. With a third of the cores idle at saturation, perfect balance would give at most 1.5 times. The rest of the gap to the limit is [the scan](node-processor-time.md#the-roofline).

# Where the time goes at full size

## Question

Do the pacing of background work, the hedged searches and the changes for faults hold p99 at 50 ms, or at 1.25 times the bare messages, on 2 billion passages? How does 0.3.0 do on the
same machines and data? Does a node survive a drift of 30% of its vectors, and how much faster is the load? Only the full size has both 32 groups and 65 million passages a node.
[One group](full-size-rehearsal.md#one-group-before-the-run-of-040) rehearsed the scripts, and showed that the data fit.

## Result

**The targets were missed, and the run shows no gain in latency over 0.3.0.** The hosts withheld 3% of the nodes' cores at first and 14% at the end, and p99 followed that with either release.
[scaling.md](../docs/scaling.md#full-size) has the latencies, and [`bench/results/full-3469ddf`](../bench/results/full-3469ddf) every interval. The run took 83 minutes, or 928 core-hours.

| Order | Servers | p99, divided by the mean of the bare messages' after the same run |
|---|---|---|
| 1 | 0.3.0 | 1.2, 1.2, 1.4 |
| 2 | `3469ddfe` | 1.6, 1.5, 1.4, 1.5, 2.2 |
| 3 | 0.3.0 | 1.7 |

- Each change of the release costs a restart of five minutes, so there were three blocks and not three alternations. Faults and hard traffic ran only in the first two, on hosts that differed twofold.
  **A regression in those is not excluded:** the lost zone refused 0.7% against none, and one burst 0.8% against none.
- The median node loaded in 1,170 s, against 1,620 in [the run of 0.3.0](full-size-run-of-0.3.0.md), on other machines. `1d7a425f` did the load.
- The client's hedges repeated 2% of the searches. With them, p99 was 67, 51 and 69 ms, and without them 61, 102 and 69, in alternation. On 0.3.0 it was 37 with both. They hide a rare stall, and nothing else.
- No machine was lost. A node's anonymous memory peaked at 17.6 GiB in the load, 16.8 in a restart, 14.2 in the storm and 15.2 in the group's drift. At least 3.6 GiB of disk stayed free.
- None of 4,050 answers was wrong. The two runs of the third block were not checked.

## The table

The shares are those of all nodes' cores, until 90% of the nodes had finished. "Kernel" is the servers' system time, and "network" the interrupts and tunnels.
The limits are [counted as before](full-size-run-of-0.3.0.md#how-the-limits-were-counted).

| Phase | Took | Limit | 50%, 90%, last | Computing, kernel, network, disk, stolen, idle, in % | Idle cores waited for | Why the last were last |
|---|---|---|---|---|---|---|
| Load | 2,083 s | 240 s | 1,170, 1,513, 2,083 s | 48, 8, 5, 1, 7, 32 | Their group's slowest replica, and then the other groups | One node lost 40% of its cores, while its peers idled 55%. |
| Index after the load | 154 s | 12 s | 0, 0, 154 s | Not measured | | The replaced node |
| Restart, 0.3.0 | 240 s | 41 s | 88, 131, 240 s | 40, 8, 2, 1, 4, 44 | The other nodes | The last tenth lost 1.3 cores against 0.2. |
| Restart, 0.4.0 | 248 s | 41 s | 93, 138, 248 s | 38, 8, 2, 1, 5, 45 | The same | The same |
| Storm's repair, 0.3.0 | 39 s | 4 s | 26, 34, 39 s | 49, 8, 6, 0, 8, 28 | Not measured | The last tenth lost 1.2 cores against 0.4. |
| Storm's repair, 0.4.0 | 47 s | 4 s | 27, 34, 47 s | 51, 8, 5, 0, 10, 26 | Not measured | 1.4 cores against 0.5 |

| Searches at 6,000/s | Typical, ms | p99, ms | Limit: p50 and p99, ms | The same shares | The slowest 1% of the second run, in ms |
|---|---|---|---|---|---|
| 0.3.0 | 16, 17, 18 | 37, 38, 42 | 10 to 13, and 29 to 34 | 25, 4, 4, 0, 3, 64 | 24 for the nodes' messages, 13 between client and gateway, 5 in the scan |
| 0.4.0 | 27, 26, 29 | 67, 51, 69 | 13 to 19, and 32 to 49 | 27, 4, 5, 0, 8, 56 | 27, 9 and 12 |
| 0.3.0 again | 42, 40 | 106, 113 | 17 to 28, and 58 to 76 | 27, 4, 5, 0, 14, 50 | 59, 48 and 12 |

A mixed search took 27 to 28 core-ms on the nodes in the first block, 29 to 30 in the second, and 29 to 30 in the third. So the [scan's gain](conjunctions.md) does not show here, except for
conjunctions: 49 against 52. A gateway took 2.4 to 2.6 core-ms against 2.2 to 2.4, which the larger search of the sample and the hedges may explain.

## What went wrong in the run

- **We chose the machines a little.** The five slowest of 116 in a short computation were given back before the load.
- **We replaced one node during the load,** after 1,540 s. Its group had 56% of its passages, and would have needed about 20 more minutes. The new node copied its 12 replicas in under 10 minutes.
- The budget ended the repair of the group's drift after 10 of 13 shards, at about 23 s each.
- One client machine sends all writes. As a burst began, it opened TLS connections while its share of the searches waited. The other clients had a p99 of 55 ms in the run of 0.3.0 that reports 250.

## What stands in the way

1. **The hosts.** A search waits for the slowest of 32 messages. With a tenth of the cores withheld, the bare messages alone take 40 to 69 ms, and the product, which has more steps, about 1.5 times that.
   [Fewer bytes](reply-bytes.md) would not help, because messages are the cost.
2. **A lost zone** leaves no replica to hedge a fence or a read of the floors to ([bug 802](bug-802-lost-zone-and-storm.md)). The partition itself took 2.6 s to reach all machines, which may explain the
   first 2 s of the earlier run. Those did not recur: the worst second had 186 ms with 0.3.0, and 326 with 0.4.0.
3. **A storm ends with its slowest node.** The median node needs 27 s, and uses only 1.5 cores for the repair while a quarter of its cores idle ([repair-waits.md](repair-waits.md)).
4. **A group loads at the speed of its slowest replica,** and a slow replica is never evicted (bug 213). The last tenth of the nodes added 570 s, and would have added far more without the replacement.
5. **In a burst, slow nodes fence.** The worse run had 2,260 fences a second for too many unstable writes, at 47 ms each, and 0.3.0 had none. Nearly half were in one group, two of whose nodes lost 1.6 and 2.2 cores.
   The [lower limit of conflict tests](write-burst.md) assumes that a fence is cheap, which holds only on one machine. Test it with real round trips and a slow peer.

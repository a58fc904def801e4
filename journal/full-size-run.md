# The run with 2 billion passages

## Question

Does format 3 serve 6,000 searches/s over 2 billion passages within 50 ms, on at most 1,300 cores? It carries the rate, at twice the latency.
[docs/scaling.md](../docs/scaling.md#full-size) has the figures, and `bench/results/full-36d7511*` the reports. The run took 24.6 minutes, or 532 core-hours:
4 minutes to start the machines and copy the files, 11.4 for the load, and the rest for measuring and checking.

## Choices before the run

| Choice | Options | Why |
|---|---|---|
| Gateways | 16 with four cores, 15 with six, 10 or 11 with eight | Four-core gateways collapsed in the [simulator](late-thresholds.md#the-gateways). Ten left room for the clients within 1,300 cores, and gave both slices five. |
| Load generators | One or four | One machine would have received about 115 MB/s through a single tunnel. |
| Rate of the faults | Fixed at 6,000, or chosen by the driver | No rate met the objective, so the driver took 2,000, the highest without a refusal. The remaining budget bought three steady runs and a paused node at 6,000. A storm at that rate did not fit. |
| Drifted shards | Consecutive, or evenly spaced | Consecutive shards put one drifted replica on each of 90 nodes. That is the easier case: spaced ones share nodes. |
| Rebuild timeout | 60 s, or an hour | A lost machine would have started rebuilds during the measurements. None was lost. |

A time slot of 2.5 ms, which the simulator preferred, was not compared.

## The slice before and after

| Dense slice | `dcfe83b` | `f2f3ab1` |
|---|---|---|
| Highest rate within 50 ms | 2,000/s | 4,000/s |
| Saturation | 3,840/s | 8,664/s |
| Core-ms per search and shard | 0.54 | 0.34 |
| Load | 566 s (`fca3408`) | 430 s |

These are different machines, and the later run had three load generators instead of one, so the difference is not the code's alone. Most of it is
expected from the [filter index](filter-index.md), which cut a mixed request from 2.1 to 0.85 ms in alternating runs.

The slice's storm ran at 6,000 searches/s, where the nodes left the injection and the repair about one core. The injection took 47 s, and the driver's time limit
then ended the traffic. The driver reported "full answers after 13 s", which was only the end of the traffic. It now reports no time for such a storm, and that
field of the committed report is null.

Earlier runs that the manual no longer cites:

| Cluster | Commit | Result |
|---|---|---|
| Slice, a node cut off at 2,000/s | Between `fca3408` and `dcfe83b` | p99 of 42 to 84 ms per 5 s, and no refusal |
| Slice, four shards drifted at 2,000/s | `fca3408` | Full answers after 130 s, p99 of 65 to 221 ms, 0.5% refused |
| 400 shards of 500,000 on 201 two-core nodes | `ed48626` | p99 of 56 ms at 1,000/s and 85 at 2,000/s, 87 to 106 with a node paused; saturation at 2,900/s |
| Format 2, three eight-core nodes with two shards, one drifted at 4,000/s | `5c69bda` | Full answers after 12 to 15 s, with a worst p99 of 33, 32 and 56 ms |

The plot shows that format 2 storm with and without the throttle of its commit. The unthrottled run was already at 77 ms before the fault.

![A storm with and without the throttle](images/storm.png)

## What the run showed

- **The scan is no longer the limit.** The node process took 0.23 core-ms per search and shard, against 2.5 for `5c69bda` and a budget of 0.25.
- **The floor is about 50 ms.** At 1,000/s a node answered in 4 ms, and yet p99 was 51 ms. A search makes three round trips in sequence, each of about 4 ms
  through the tunnels, and waits for the slowest of 67 nodes.
- **From 2,000 to 6,000/s, the network grew as much as the nodes.** A round trip went from 4.4 to between 6.1 and 7.7 ms, and a node's time from 4.9 to 8.3 ms. The fence, which
  is a round trip too, was 5.2 ms of the latter. Requests to nodes rose from 23,000 to 40,000 a second, although the time slot was the same. So many searches probably missed
  their slot, and were sent in batches of their own.
- **The simulator was optimistic again:** 62 to 76 ms and no refusal, against 101 to 111 ms and 0.4 to 1.0%.
- **Searches are refused far below saturation,** probably by admission control. It holds the median near 40 ms, and at this size the median is 42 to 51 ms with half of the cores idle.
- **The storm's worst seconds were the first two of the repair,** with a p99 of 723 and 608 ms, and 229 of its 269 refusals. The cause was not profiled. Nearly all answers were full
  47 s after the injection. Another 195 were partial in the next 8 s.
- **The load had a tail.** The median group of nodes finished after 501 s, and the last after 639 s.

## What to try next

1. Find out why requests to nodes nearly double, and whether a longer grace period or the shorter slot prevents it.
2. Take the fence's round trip off the node's critical path.
3. Derive the admission target from the latency that the cluster has without a queue.
4. Measure fewer and larger nodes, which need no aggregators, on a network without tunnels.

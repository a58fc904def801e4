# The run with 2 billion passages

## Question

Does format 3 serve 6,000 searches/s over 2 billion passages within 50 ms, on at most 1,300 cores? It carries the rate, at twice the latency.
[The last section](#full-size) has the figures, and `bench/results/full-36d7511*` the reports. The run took 24.6 minutes, or 532 core-hours:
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

## The figures of 0.1.2, as the manual had them

### Full size

This cluster held 2 billion passages on 400 shards × 3, and ran commit `36d7511`, whose searches passed through a second tier of gateways, the aggregators. It had 1,300 cores: 201 six-core nodes, 10 eight-core gateways, a
five-core control machine and three three-core clients. None of 2,400 sampled answers, from every phase, differed from an exhaustive search of all
2 billion passages.

```sh
python3 -m bench.fleet ROLE --host HOST ... --shards 400 --count 2000000000 --storm-shards 30 --storm-stride 1 \
  --rates 1000,2000,4000,6000,8000,11000 --phases capacity loss storm steady --controller-options=--rebuild-timeout-seconds=3600
python3 -m bench.fleet ROLE --host HOST ... --steps measure check --run-name at-6000 --phases steady loss --fault-rate 6000
```

The load took 639 s, and the index was complete 43 s later. A replica then took 256 bytes of memory and 553 of disk a passage.

| Searches/s offered | 1,000 | 2,000, four runs | 4,000 | 6,000, four runs | 8,000 | 11,000 |
|---|---|---|---|---|---|---|
| p50, ms | 27 | 30 to 33 | 40 | 42 to 51 | 62 | 67 |
| p99, ms | 51 | 54 to 66 | 100 | 101 to 111 | 137 | 153 |
| Refused | 0 | 0 | 0.2% | 0.4 to 1.0% | 6% | 22% |

**No rate held 50 ms.** The cluster saturated at 8,500 searches/s. Release 0.1.1, on 201 four-core nodes, saturated at 800 and had a p99 of 191 ms at 300.

| Fault | Searches/s | p99 per 5 s, ms | Refused | Partial answers |
|---|---|---|---|---|
| A node stops without closing its connections | 2,000 | 51 to 56 | 0 | None |
| The same | 6,000 | 99 to 109 | 0.5% | None |
| Every vector of 30 shards drifts | 2,000 | 53 to 174, and 647 as the repair began | 0.13% | Until 55 s after the injection |

In the storm, exactly the 30 drifted shards were left out, and no node had more than one of them. The injection took 24 s, during which the repair
was held. All 90 replicas were verified 73 s after it.

**The limit is the wait for the slowest machine, not processor time.** At 6,000 searches/s, the median node used 3.0 of its 6 cores, and the median
gateway 2.8 of its 8. The node process took 0.23 core-ms per search and shard. A search spent 41 to 48 ms in the cluster on average, which one run divides as follows:

| Part of a search | Mean, ms |
|---|---|
| Waiting for the aggregator's batch | 3 |
| One request to a node: 8 on the node, and 7 for the network's round trip | 16 |
| Waiting further for the slowest of a slice's 33 nodes | 12 |
| The round trip to the aggregators, and waiting for the slower of the two | 14 |
| Embedding the query, fetching texts and checking the hits | 1 |

The hosts of the virtual machines withheld up to 1.5 cores from a gateway, and up to 1.7 from a node. Dedicated machines on a real network should
have a shorter tail, but none were measured.

### Dense slice

The slice has the density of the full fleet, but no aggregators: 24 shards of 5 million passages × 3 on 12 six-core nodes, with two eight-core gateways.
It ran commit `f2f3ab1`. **It holds 50 ms up to 4,000 searches/s**, and saturates at 8,700. None of 2,400 checked answers was wrong.

The load took 430 s, and the index 44 s more. A replica then took 251 bytes of memory and 534 of disk a passage.

| Searches/s offered | 2,000 | 4,000 | 4,500 | 5,000 | 6,000, four runs | 8,000 | 10,000 |
|---|---|---|---|---|---|---|---|
| p50, ms | 17 | 23 | 26 | 30 | 33 to 37 | 63 | 81 |
| p99, ms | 32 | 44 | 52 | 61 | 70 to 83 | 140 | 157 |
| Refused | 0 | 0 | 0 | 0 | 0 to 0.2% | 0.1% | 13% |

At 6,000 searches/s, the median node used 4.4 of its 6 cores. That is 0.34 core-ms per search and shard, more than in the full fleet, where each node
is asked for fewer hits. So a group of three nodes has too little in reserve to lose one, or to take a burst of writes:

| Fault at 6,000 searches/s | p99 per 5 s, ms | Refused |
|---|---|---|
| A node paused | 135 to 148 | 8% |
| A node on half its cores | 77 to 92 | 0 |
| One of the two gateways lost, counting only the other's 3,000 searches/s | 43 to 47 | 0 |
| 3,500 writes/s | 106 to 132 | 21% |
| Every vector of four shards drifted | 82 to 295 | 2% |

The last row covers only a part of the repair. Its injection took 47 s, and the run's time limit ended the traffic 13 s into the repair.

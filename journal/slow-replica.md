# A slow replica slowed every write

## Problem

A write waits for every in-sync replica. A node that is stopped for 900 ms of each second reaches no timeout, because each is at least 1.5 s.
So it stayed in sync, and the median put took over 400 ms.

## Options

Only the last was built.

- **A counter in `Primary`.** It restarts with each epoch, and cannot judge a slow primary.
- **The lateness of the node's event loop**, as [write-backpressure.md](write-backpressure.md) proposed. A loop is also late under load. Evicting a
  loaded node moves its searches to the other two, which are about as loaded, and each change costs an epoch on every shard.
- **Suspensions of the process**, seen by a thread that only sleeps for 50 ms. Load hardly delays such a thread, so no comparison with peers is needed.

`SuspensionDetector` is a leaky bucket with hysteresis. `mark_slow_members` presents slow nodes to the planner as stalled, so no rule of safety changes.
It does so only while the other in-sync members are a working majority with a searchable replica. Without that condition the planner would prefer a
replica that is still copying the shard to a slow one that has it.

## Measurements

`python3 -m bench.events --events node_suspended_90 --count 10000 --shards 4 --rate 200 --duration 18`, on four cores of a busy AMD EPYC machine, alternating.
The old binary is a GCC build of `4899a7e8`, and the new one an unoptimized development build. No search was missed, and 50 checked answers a run were right.

| Build | Median write in the first 5 s, ms | In each of the next three windows, ms | Every replica verified after the fault, s |
|---|---|---|---|
| Before | 171; 168; 166 | 399 to 450 | At most 1 |
| After | 180; 195; 195 | 5.4 to 8.7 | 10.3 |

Other tests shared the cores during the last runs. The first window includes the 3 s of detection. The cost is that a recovered node answers no searches for 10 s more.

A node that is stopped for 30 ms of every 100 is not evicted, on purpose: the median write took 9 to 13 ms against 7 to 9 (one run, before the change).

The first simulator tests saw 14 to 21 needless epochs. The cause was the simulated node, which sends a heartbeat in every fourth timer interval, and
so only every 2 s when it runs for two intervals a second. The test now sends the overdue heartbeat on resumption, as a real node does.

## Not covered

- A slow disk, and suspensions shorter than 200 ms, such as those of a processor quota with a period of 100 ms.
- Two slow nodes of three, or more slow nodes of five than a minority: none is evicted.

## The other events

One run of all events checked the benchmark itself, with the old binary, 40,000 passages and 300 searches/s. That is far below 60% of capacity, and the control
without a fault had a window of 52 ms, so it says nothing about the objective. No search was missed, and 550 checked answers were right. In the burst, 33,369 of
35,448 writes were accepted, with a median of 0.9 to 1 s, and the searches' p99 was 133 ms. The client and both gateways shared one core.

A second burst ran at 60% of a measured capacity of 1,933 searches/s: old binary, 100,000 passages, eight shards, the same four cores, one run. It accepted 31,769 of
52,623 writes, missed 2.6% of the searches, and had a p99 of 170 to 1,701 ms. These threads used the most cores during 10 s of it:

| Processes | Cores by thread name |
|---|---|
| The three nodes, with a core each | `apply` 0.63, `repair` 0.57, `scan` 0.46, `node-loop` 0.40, RocksDB 0.23 |
| The two gateways, on one core with the client | `gateway-search` 0.43, `gateway-cluster` 0.20 |

So the gateways' core may have been the limit. The `repair` threads used more than the scans without any drift; what they did was not profiled.

None of these designs has been built or measured:

- **Handover at shutdown.** On SIGTERM, report a flag that `mark_slow_members` treats like `is_node_slow`, and that makes `is_searchable` false at once, because an
  eviction is activated only by a write. Exit when the view shows no primary or searchable replica on the node, or after about 1 s. The majority condition already
  prevents evictions when all nodes stop together, but that case must not wait for the timeout.
- **A returning node.** `ReturnLimiter` starts only at the step from repairing to verified, and only from 250,000 rows. Let the controller keep a verified replica out
  of the route until its layouts are complete, while two others are searchable.
- **The burst.** A median of 1 s is the client's limit of 4,096 open requests divided by the rate, so some stage is saturated. Give the gateways their own cores first.
  Then coalesce concurrent puts to one shard in the gateway, which shares the ticket's round trip and the log entry, and try a larger `proposal_window_entry_count`.
- **The storm.** Profile the first second after the release of the repairs, with `--events drift_storm` and shards of 5 million.

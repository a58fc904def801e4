# Handoffs, wake-ups and packets of a search

## Problem

On real virtual machines, the p99 at 32 groups was twice that of a bare fan-out, with scans that cost almost nothing ([width-of-32-groups.md](width-of-32-groups.md)).
The hosts withheld up to four fifths of the time for which a gateway's cores were runnable, but only from about three of the eight gateways at a time.

## A model of those machines

The simulator's scenario `oversubscribed` adds one effect: a thread that has slept wakes on an idle core, which waits for its host. The wait is lognormal, with a mean of 0.35 ms times
the machine's contention. That is 8, 6 and 5 on three gateways, and 1 on average elsewhere. The model is a hypothesis that fits; the hosts were not observed.

| 6,000 searches/s, in ms | p50 | p99 | Mean round trip | Mean wait for the nodes | Refused |
|---|---|---|---|---|---|
| First real run | 23 to 28 | 93 to 144, once 322 | 7 to 10 | 16 to 19 | Up to 0.24% |
| Model | 29 | 91, 96 | 11 | 18 | 0 |
| Second real run | 47 | 161 | 14 | 30 | 0.14% |
| Model with 0.9 ms | 48 | 171, 166 | 19 | 30 to 33 | 0.23%, 0 |
| Second real run with a fetch | 61 to 63 | 184, 213 | | | 3.5%, 8.4% |
| Model with 0.9 ms and a fetch | 61 to 62 | 207, 221 | | | 0.3%, 1.7% |

Each row below changes one thing in the first model. Two seeds of 3 s each.

| Change | p50 | p99 |
|---|---|---|
| No gateway has more than the mean contention | 24, 23 | 56, 49 |
| No wait at a wake-up, but the same stalls | 17, 16 | 47, 46 |
| Clients weigh latency by its fourth power ([gateway-choice.md](gateway-choice.md)) | 30, 31 | 72, 82 |
| That, on 12 six-core gateways | 27, 25 | 77, 71 |
| That, on 16 four-core gateways | 32, 28 | 94, 79 |
| Hedges after 1.2 times the median, with a budget of 15% | 29, 30 | 99, 94 |
| `--batch-delay-ms` 0.05 | 31, 34 | 92, 106 |
| 0.2 | 31, 32 | 107, 93 |
| `--batch-interval-ms 10` | 32, 33 | 103, 100 |

**The tail is made on the gateways' hosts, so hedges to other nodes cannot shorten it.** With scans of the full size and no bad gateway, three seeds had a p99 of 60, 57 and 53 ms. Without
hedges for stragglers they had 62, 63 and 60, and with four times as many hedges 56, 60 and 51. Twelve times as many gave 60, 53 and 57. The rule was left alone. A floor read already goes to three replicas
and needs two.

## The path

| Step | Prototype | Before | Now |
|---|---|---|---|
| The client sends | 1 wake-up | 2: the schedule, then a connection's thread | 1. Requests are generated ahead, and each thread has its own timers. |
| The gateway reads, checks the key and embeds | 1 | 1 | 1 |
| To the thread that calls the nodes | 0 | 1. It is awake two thirds of the time, and the batch waits anyway. | 1 |
| The batch's timer | 1 | 1, and a check every 2 ms | The same |
| A node reads, scans and replies | 3 | 3 | 3 |
| The gateway reads the replies | 1 | 1 | 1 |
| Back to the connection's thread | 0 | 1 | 1 |
| To a verifier and back, from 32 KiB | 0 | 2 | 0 below half of the gateway's capacity |
| To the audit log's thread and back | 0 | 2 | 0 while the disk is quick |
| The client reads | 1 | 1 | 1 |
| **Sum, without the tunnels' 8** | 8 | 13 or 15 | 10 |

A batch is 32 requests and about 33 replies. The floors add three of each, and the model has 1 hedge and 3 updates with thresholds or cancellations. Each message costs one `send`, or two `recv`, of which
the second finds nothing. A search's own system calls are those of its request and response, and five for its audit line.

## What was built

| Change | Effect |
|---|---|
| The audit line is written by the search's thread, and large answers are checked there | One shard with TLS and a key at 750/s, GCC, seven alternated pairs on four cores of a busy Xeon: 8.4 to 9.0 context switches a search became 5.7 to 6.5. The time stayed within its noise, at 630 to 870 µs against 670 to 740. **The p99 rose by 0.3 to 6 ms,** from 3 to 7, since wake-ups are cheap there and the loops now block for longer. In the real runs, a handoff took 0.7 to 1.5 ms on average, so it should win there. That is not measured. The two were not timed apart. |
| OpenSSL reads and writes the socket's buffers | Two copies fewer in each direction, and 68 KB less for each connection, by its buffers' sizes. At 400 shards, the nodes' loops took 527, 554 and 591 µs a search against 622, 571 and 560, which is within the noise. |
| A reply has at most 96 spare texts instead of 192, so a gateway with large batches fetches | Model at 15,000/s, one seed: 4% refused instead of 17% on 8 gateways, and none instead of 1.5% on 12, with a p99 of 144 instead of 227 ms. At 6,000/s, 0.7% of the searches fetched instead of 0.6%. With 64, 1.3% were refused, but batches at 6,000/s would come close to the limit. |
| One search renews the refusals of a drifted shard after 250 ms, and they count for 300 | Before, they expired after 100 ms, and all searches of the next round trip asked 90 replicas. Model with 30 drifted shards, three seeds: p99 57, 55 and 54 ms instead of 64, 67 and 62. |

Together, at 32 groups with TLS and a key, a search took the gateway 1.91, 1.99 and 1.94 ms instead of 2.20, 2.18 and 2.08. That was at 250/s on four busy cores that also ran the 32 nodes, so a search had 10 to 14
requests of its own, twice as many as in the real runs. The search loop had 1.0 to 1.1 ms of it instead of 1.1 to 1.3.

A blocked audit write must not stop a loop. `RWF_NOWAIT` does not work for appends to ext4, and io_uring hands them to a worker, which is the same wake-up. So a standby thread runs the loop once a write has
blocked for 50 to 300 ms, and after one slow write the audit thread takes over until the disk is quick again.

## 400 shards on one machine

400 shards × 3 with 2 million passages on 12 nodes and two gateways, on 22 cores of an idle AMD EPYC virtual machine, with the client on ten others. Mixed profile, GCC, three alternated runs of 8 s after a restart.
"Before" has the shared layouts and the new admission, but none of the table above. None of 300 checked answers was wrong.

| Searches/s | Before: p99 in ms | After | Full answers |
|---|---|---|---|
| 6,000 | 14.4, 13.7, 14.8 | 12.7, 15.4, 11.3 | All |
| 12,000, one run of 4 s | 77 | 82 | 87% before, all after |

A search took 2.5 core-ms at 6,000/s: 1.2 in scans, 0.55 on the nodes' loops, and 0.6 on the gateways.

## Not built, or removed

| Idea | Why |
|---|---|
| Floor reads inside scan requests | A read and a scan for the same node already share a write. It would save one reply of 36. |
| A coordinator on each HTTP loop | It saves two handoffs, but multiplies the messages by the loops. |
| One thread | It refused 39% on the real machines. A search needs 1.7 ms there. |
| Polling in the event loops | It would not reach the tunnels' 8 wake-ups. Idle polling in the guest kernel, or a spinning process of the lowest priority on each core, covers all of them without code. Neither is measured, and both may lose on a full host. |
| A cache of the hits' vectors | Only one query in ten repeats, so it would save at most 5% of a gateway's time. |
| Refusing requests that have waited 75 ms in their socket | Built and removed. At 8,000/s on four cores, p50 was 110 and 77 ms with it, and 74 and 94 without. With TLS, the 800 ms of an overload are spent in the client, which waits for connections while the busy gateway paces its handshakes. That probably explains the clients' p99 of 0.7 to 2 s in the real run at 12,000/s. |

## Next steps

- **The target of 0.13 ms on one shard is out of reach while every hit is embedded again.** At 4,000/s on two cores of a busy Xeon, with GCC and plain HTTP, a search took 0.30, 0.29 and 0.32 ms. About half is the embedder, and outside it only `memmove` and the kernel exceed about 1%.
  So two gateway cores cannot reach 12,000 searches/s either.
- At 32 groups, 58% of the search loop is bytes: 9% receiving, 34% TLS before the change above, and 15% copying and freeing texts. Nine texts in ten lose the merge. A reply whose texts follow its protobuf message would let the
  gateway copy only those that precede the round's k-th hit so far.
- A node's loop spends a quarter of its time on a snapshot for each shard and request, when it has 100 shards.
- `latency_parts` and `gateways` in the benchmark's report show on real machines whether the model is right.

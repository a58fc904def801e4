# Halving a gateway's time per search

**The target of 100 µs was missed.** A mixed search in model format 3 takes 230 to 250 µs on a saturated gateway, against 190 to 230 for
`5c69bda` in format 2. Half of that is the check of the winners, which embeds about 18 hits again.

All timings are through HTTP on an eight-core AMD EPYC virtual machine (Linux 7.3), with the mixed profile, one shard of 50,000 passages, the node
on four cores and the gateway on two. A run lasts 3 or 4 s, without a warm-up, so its p99 includes the opening of connections. The time is that
of all the gateway's threads, divided by the searches sent. The answers were not compared with an exhaustive search in these runs.

## Where the time goes

| Part, by `perf` at 5,000 searches/s in format 3 | Share | At 240 µs |
|---|---|---|
| Embedding and scoring the hits and the query | 51% | 122 |
| The kernel, mostly sending the response and waking threads | 21% | 50 |
| Event loop and coroutines | 5% | 11 |
| Search protocol | 4% | 10 |
| Allocator | 4% | 9 |
| JSON | 4% | 9 |
| HTTP | 3% | 8 |
| Protobuf, filters, metrics, RPC frames and the rest | 8% | 21 |

So even a free check of the winners would leave about 120 µs, and free HTTP, JSON and event loop would save 12%. Outside the embedder and the
kernel, no function exceeds about 1%. Checking only some of the hits would save most, but it would weaken a layer of drift detection, so we keep
the whole check.

## Threads

The time per search depends more on wake-ups than on any code. In format 2 it is 390 µs at 2,000/s and 240 at 5,000/s. With `--threads 1`,
which saves the two hops between the HTTP loop and the search loop, it falls from 391 to 326 µs at 2,000/s, and from 268 to 226 at 4,000/s (means
of two runs), but one core is then the limit.

On two cores, the single HTTP loop had four fifths of the work, and saturated beside a mostly idle search loop. Each pair of rows is from three
alternating runs at 7,000/s:

| Share of the connections on the search loop | Format | Full answers | p50, ms |
|---|---|---|---|
| None | 2 | 92%, 89%, 93% | 76, 52, 62 |
| A half | 2 | All | 21, 12, 8 |
| A half | 3 | 92%, all, all | 73, 60, 68 |
| **A third** | 3 | All, 96%, all | 36, 30, 8 |

The time per search did not change. Two cores in format 3 hold a p99 of 20 to 29 ms at 5,000/s, and 7,000/s is beyond them: the best of the three
runs had 48 ms. With more loops the search loop serves no connection, as before.

A search coordinator for each loop would save the hops too. It was not built, because each loop would send its own smaller batches, and one loop
at 2,000/s already costs more per search (326 µs) than two that share a coordinator at 4,000/s (268).

## Large answers

A fixed share of the connections suits only one kind of traffic. At k = 100, the loop with two thirds of them was saturated beside a core with time
to spare. An answer of 32 to 192 KiB, about 35 to 200 hits, is now verified by a thread of a pool, which the kernel runs on whichever core is free. The pool
has the loops' priority, and does not share its threads with larger answers, so that an ordinary search never waits behind one for k = 1,000.

Three alternating runs of 3 s after a warm-up of 1 s, on 100,000 passages and otherwise as above. The rates were chosen to saturate `6ae5135`. The second
version has the [cheaper embedding](embedding-speed.md), and also a faster index. The mixed runs checked 30 answers each, and none was wrong.

| Traffic | Version | Full answers/s | p99 of the answered, ms | Gateway, µs a full answer |
|---|---|---|---|---|
| k = 100 at 1,900/s | `6ae5135` | 1,318, 1,709, 1,681 | 667, 236, 411 | 1,157, 916, 968 |
| | Cheaper embedding | 1,702, all, 1,662 | 417, 237, 555 | 875, 829, 938 |
| | **And the pool** | All | 51, 58, 43 | 940, 916, 903 |
| Clauses of 6 to 18 kB at 4,000/s | `6ae5135` | 3,209, 3,492, 3,041 | 142, 166, 189 | 552, 514, 598 |
| | Cheaper embedding | All | 38, 56, 114 | 406, 418, 420 |
| | **And the pool** | All, all, 99% | 46, 65, 809 | 417, 418, 463 |
| Mixed at 7,000/s | `6ae5135` | 6,441, 6,564, 6,060 | 175, 263, 184 | 222, 250, 266 |
| | Cheaper embedding | All, all, 6,506 | 162, 93, 136 | 240, 225, 251 |
| | **And the pool** | All, 6,704, all | 84, 160, 126 | 238, 259, 251 |

The pool helps only a large k, and its hops cost about 4%. **A mixed search takes as long as before**, within the noise. The 809 ms are unexplained.

| Also tried | Result |
|---|---|
| Half of the connections on each loop | Worse in two runs: 6,198 and 6,101 mixed searches/s of 8,000, against 7,967 and 7,477 |
| Queries above 6 KiB embedded by the pool too | Worse in three: 3,934, 4,374 and 3,865 long clauses/s of about 4,450, against 4,446, 4,446 and 4,261. The patch is in [experiments/gateway](../experiments/gateway). |
| Rounds that a growing vector moves instead of copying, and no sort of a single sorted hit list | Kept. The two took about 1% of the gateway at k = 100 in a profile. |

Not built: a digest of the text and the vector, signed by a write's witness, could replace the embedding of the winners. But a node would have to read
each hit's stored vector too, which moves the cost to the scarcer processor, and the check would no longer be independent of that witness.

Of a long clause's 420 µs, Boost.JSON takes 30, in its function for strings with escapes.

## Changes without a gain

Two clusters ran at once at 900 searches/s each, with their gateways on the same core, in format 2. The patches are in
[experiments/gateway](../experiments/gateway).

| Change | Time per search in three runs |
|---|---|
| JSON strings are escaped into a stack buffer | +0.7%, +0.8%, +0.9% |
| That, and a response's head and body fill the first TLS record, with TLS | +0.9%, -0.4%, -1.1% |

In a profile with TLS and a key, on a busy machine, TLS had 13% including the handshakes. The audit log had 0.6% in its own code and 7% in
`fdatasync`, which runs every 20 ms whatever the rate. A longer interval would lose more lines to a power loss, so it stays.

## The RPC transport on a wide fleet

An aggregating gateway of a wide fleet used 0.4 cores in one profile of 3 s, and its busiest thread, the aggregator's, 0.2.
The RPC code itself had 2% and the event loop 8%. The kernel had 39%: 17 in waiting and waking, 10 in sending and 6 in receiving. Frames for one
peer already share a write, and each peer needs a packet of its own, so only fewer messages would help. No thread was near saturation, so the
connections were not spread over more threads. That fleet had at most 68 machines, and one of 200 was not profiled.

## A second profile

The target became 130 µs, and **was missed again: nothing was gained for one shard.** On a busy Xeon virtual machine at 3,000 searches/s, a GCC build took 358 µs:

| Part | Share |
|---|---|
| Embedding and scoring the hits and the query | 48% |
| The kernel | 13% |
| JSON | 5% |
| Event loop, allocator and copies | 4% each |
| Search protocol | 3% |
| Everything else, in which no function exceeds 0.5% | 19% |

Even with a free check of the winners, the rest would be above half. The target needs both a check that does not embed the hits, such as the signed digest above, and a broad gain on cold code, for which profile-guided
and link-time optimization are untried. Clang does not flatten the embedding kernels, and took 529 µs where GCC took 413, so profile a GCC build.

The check that an undeclared field exists could visit every shard, once for each concurrent search, and outlast `timeout_ms` by 5 s. A hit that has the field now spares it, searches share it, and it ends
with a 429 at the deadline.

[winner-check.md](winner-check.md) has a third profile, and measures what a free check, huge pages and profile-guided optimization would gain.

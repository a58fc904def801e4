# One mechanism for a request's memory, cancellation and processor time

## Problem

[The earlier limits](gateway-memory.md) covered bodies and responses, and each route had to remember the rest. Several did not:

- A count copied its filter four times for each of 64 shards in flight, outside any budget. 24 counts with a 1.9 MB filter took about 6 GiB.
- Gzip bodies were inflated on the event loop in steps of up to 4 MiB, and a document request ran most of its steps there.
- A document request went on after its client had left, and its body kept other writers out of the budget.
- Each connection reserved 4 MiB for a body that it had only announced.

## Options

Only the last was built. The others leave the cause in place.

| Option | Why not |
|---|---|
| Add the missing checks to each route | Three routes were being added at the time, and the next would forget them again. |
| Pass a scope object to every helper | The same, with about 40 call sites to change. |
| Give each request a copy of the gateway's context | Callbacks keep references to the context beyond the request. |
| **Put the scope in the coroutine's executor** | Chosen. Awaited and spawned coroutines inherit it, and it also moves the handler to another loop. |

The router runs every request except a small search or a health probe on a low-priority loop, with its own connections to the nodes. The three
steps that all routes share read the scope: work for a worker, a read from a replica, and the visit of all shards.

**Memory.** A request's working memory is estimated from its body, and for a bulk body from its line count too: 2 million short lines are
charged eleven times their size, and ordinary lines 2.4 times. The request waits for that memory instead of being refused, because its body has already
been received. One budget for all routes would let counts keep documents out, so each route has its own.

**Processor time.** The workers use start-time fair queuing among pairs of a route and a key. That replaced the separate thread for long filters.
Ordering tasks by a deadline that grows with the body was considered first. It fails because size says little about cost: a 2 MB filter can take
as long as a 64 MB bulk body. Tasks cannot be preempted, so large search answers have threads of their own.

## Results

The gateway has two cores of an eight-core AMD EPYC virtual machine (Linux 7.3), with TLS and a key. One shard holds 50,000 passages. The table
gives the p99 in ms of 500 mixed searches a second for 5 s, beside each flood, in three alternating runs. Where more than 1% of the searches had no
full answer, it gives the share that had one.

| Beside | `5c69bda` | With the mechanism |
|---|---|---|
| Nothing | 5.3, 5.8, 5.1 | 5.2, 5.0, 4.9 |
| 24 clients with gzip bodies of 15 MiB | 0%, 0%, 0% | 18, 17, 18 |
| 24 counts with 1.9 MB filters | 13, 13, 13 | 13, 13, 14 |
| 6 document requests of 2.2 million lines | 70%, 64%, 1,888 | 6.3, 7.2, 30 |
| Bulk deletes of 120,000 IDs of 500 bytes | 1,100, 1,215, 836 | 488, 550, 503 |

The floods still raise p99 by more than the 20% that expensive searches are allowed. They share the two cores with the searches at a lower
priority, which is not none. The counts themselves finish at 55% of their former rate here, and the gzip bodies at 145%.

I had not expected the last row. Such a request's audit record was one line of 120 MB, and every search waits for the log's lock. With the record
spread over lines of 1 MiB, p99 was 7, 24 and 55 ms, on a later commit with model format 3.

On 64 shards, the 24 counts now leave the gateway at a peak of 249 MiB.

## Address space

With 32 clients repeating 63 MiB bulk writes, the gateway had 0.7 GiB resident and 2.8 GiB of address space, and died under a limit of 2 GiB.
I blamed the reserved bodies, but removing the reservation changed little. jemalloc keeps the address space of each arena's peak, and a body's
copies pass through a dozen threads, each with an arena. One run each:

| Change, cumulative up to the third row | Address space, MiB |
|---|---|
| `5c69bda` | 2,829 |
| Bodies arrive in parts of 256 KiB, which a worker joins | 2,735 |
| The parts have no spare capacity | 2,403 |
| Four arenas | 1,851 |
| **Two arenas** | 1,713 and 1,645 |
| One arena | 1,478 |
| `retain:false` | 482 at the end, with the peak unknown. It makes a system call for every extent, so it was not chosen. |

Only the gateway has two arenas, because a node's load runs on all its cores.
It costs a load nothing that I could measure: 600,000 passages took 7.4, 5.3 and 8.6 s on eight cores, and alternately 7.2, 6.8 and 8.8 s with the
default of 32 arenas.

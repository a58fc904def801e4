# Scans that never wait for their fence

## Problem

A scan could run beside its fence only if every replica of the request had applied its whole log. A write stays unapplied for
about 14 ms, so at 875 writes/s a shard that almost never held, and one such shard made the node's whole scan follow the fence and
the apply. On one shard of 5 million passages, p99 rose from 25–30 ms to 43–54 ms in a burst. The fence's backstops fired after 100 to
250 ms.

## Options

| Option | Verdict |
|---|---|
| Decide for each shard instead of for the request | Not built. In a burst every shard has an unapplied entry. |
| Scan at once, and again if the fence names a later position | Not built. In a burst a peer nearly always knows a later position. |
| Scan at once, and patch the result with the entries that the fence adds | Not built. A deleted winner needs spare hits or a second scan, and the reply still waits for the apply. |
| Read leases | Rejected: safety would depend on clocks. |
| **Acknowledge a write only once every in-sync replica has indexed it** | Chosen |

A write already waited for every
in-sync member's fsync, and with three replicas a backup starts to apply half a round trip before the primary does. So the added wait
is the slowest apply instead of the primary's own. [replication.md](../docs/internals/replication.md#reads) has the
protocol. Gets keep the stronger fence, so they stay linearizable.

The cost: a member whose apply hangs now delays acknowledgements at once, and not only after 128 entries. Its timeout went from 10 s
to 5 s, which is within a write's deadline.

## The first version was wrong

It assumed that a search has to see only acknowledged writes. But a get or a search can reveal a write before its acknowledgement, and a
delete by filter is acknowledged on the strength of a read. An independent audit found deleted passages that reappeared in 14 to 58 of 150
rounds beside bulk writes. The simulator had missed it, because its check had been weakened along with the design.

| Repair | Verdict |
|---|---|
| Every read writes its position back with its fence | Not built. In a burst, replicas differ by an entry most of the time, so most scans would be repeated. |
| Every read waits until all in-sync members have its position | Not built. A dead member would stop reads until its eviction. |
| **Wait for that, and write back only after a delay** | Chosen. The wait runs beside the scan. The primary sends one more small message per batch and member. |

## Scans still waited for the slowest apply

With that repair, the slow-disk test failed: a scan waited 11 ms, and 5 of 3,300 were repeated. Its limits were raised to 15 ms and 1%, on the
belief that a fast replica must either wait for a slow one or make it repeat. That holds only if a scan reads the newest index, and index
snapshots are immutable and cheap.

| Option | Verdict |
|---|---|
| Scan the last position that is known to be stable | Not built. A replica hears of stability after the client may have its acknowledgement. |
| Fence first, then scan the position that the fence names | Not built. It adds a round trip to every scan in a burst. |
| Keep a snapshot for each applied batch | Not built. Replicas cut their batches differently, so they would share no position. |
| **Keep a snapshot for each entry, and make it visible once all have indexed it** | Chosen. The test has its first limits again, 5 ms and no repeat. |

Replicas now differ by a message's delay instead of an apply's. The proof is unchanged, with "visible" for "indexed": when an entry becomes
visible affects only waiting. So a timeout of 1 to 2 s may make it visible too, which keeps a stalled member from holding scans on versions whose
texts get purged. A get still reads the newest state, and its write-back can still repeat a lagging member's scans. A replica that is not
verified retains nothing; its first scans read the newest index and wait as before.

A write takes one more round trip, and the index is published for each entry. On real processes (2 shards, 3 nodes of 2 scan threads, 2,000
passages, one Zen 5 machine, closed-loop Python clients, old and new alternately):

| | Before | After |
|---|---|---|
| Search p99 beside four bulk writers, ms | 13, 26, 26 | 6, 8, 10 |
| Their passages/s | 70,000, 72,700, 66,700 | 72,700, 65,300, 69,300 |
| Puts/s of 12 clients, in those runs | 2,067, 2,456, 1,790 | 2,354, 1,710, 922 |
| The same in four later pairs | 3,304, 3,307, 3,392, 2,752 | 3,156, 3,434, 3,132, 2,989 |

The 922 did not recur and is unexplained. Separate machines were not measured.

## The proof

A scan on member m is repeated unless it saw the no-op of the last admission, and any position that the fence reports as written back.
That suffices: let the fence be confirmed in epoch F, and let a position have become stable in epoch W before the scan.

1. A majority knew of W by then, and meets the fence's majority. So W ≤ F.
2. If epochs from W to F only evicted other members, either the position was visible on m, or the two majorities share a member that reports it.
3. Otherwise the position precedes the no-op of an admission. An epoch that m has missed counts as one.

## What the proof needed

- **An acknowledgement waits for the epoch's no-op.** Otherwise a primary that evicts c acknowledges old entries as soon as the new
  in-sync set has them, while c still confirms its reads with a peer that has not heard of the eviction.
- **An admitted member must have indexed its admission.** It has the log by then, but may not have applied it.
- **Applied must mean indexed.** The driver counted a batch as applied when its indexing began, and held reads back itself, where the
  simulator did not look. The state machine now has both positions, and the waiting reads and writes are classes without I/O that the
  node and the simulator share.

Requiring the no-op of every new epoch would have been simpler, but would repeat all scans during a failover in a burst, when 128
entries precede the no-op.

## Evidence

In the replication simulator, with a write every 300 µs and fsyncs of 40 ms, every scan may reply within 5 ms and none is repeated. The same holds with
applies that lag by up to 20 ms. Through the loss of the primary, the slowest waits under
15 ms. In the first version, without each condition, this many of 400 seeds have a stale scan:

| Removed | Seeds |
|---|---|
| Waiting for every in-sync member | 296 |
| Reporting indexed, not stored, entries | 215 |
| Indexing the admission | 6 |
| Waiting for the epoch's no-op | 3 |

With the write-back, of 1,000 seeds: 182 without the wait for a stable position, 62 if scans ignore a written-back position, and 19 without
the admission.

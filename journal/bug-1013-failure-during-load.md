# Bug 1013: a failed replica during a load made single writes time out

It is open for writes of over 16 KiB.

## Found by

An independent tester (a model). 0.3.0 has it too.

## How it showed

Six shards on three nodes of one core took a bulk load, while one node at a time was killed for 8 s or paused for 6 s. Single writes got a 503 after 10 s. The faults alone delayed them by at most 1.6 s.

## Cause

A returning replica was admitted with a backlog of any size. The primary trims its log once the members have stored it, and measured a member's lag only over the entries that it still had, which are 1 to 2 MiB.
So the limit of 4 MiB never applied to a member that stores faster than it applies. Every write then waited until it had applied all that was logged since its return. Samples of the threads showed that:
for 7 s after the admission, the returned node's apply thread was busy, and that of its peer was idle.

Besides, any new epoch refuses the writes that hold a ticket and are not logged yet, even under the same primary, and they then queue again.

## Fix

A member is admitted only once it has applied all entries that the primary has trimmed. That alone could keep it out for the whole load, since it applied more slowly than its peers loaded. So while only that backlog
delays its admission, the shard takes large writes as during a [split](bug-212-load-postpones-split.md): one at a time, with pauses.

These are single runs of the tester's script on a busy machine. The earlier attempts, such as the [write window](bug-1003-load-evicts-healthy-replicas.md), were not enough:

| Build | Searches/s | Puts that got a 503 | Documents that got one |
|---|---|---|---|
| Before | 2,000 | 4 of 210 | 2 of 38 |
| With the window | 2,000 | 0 of 216 | 0 of 30 |
| | 4,000 | 0 of 179 | 1 of 23 |
| | 1 | 8 of 275 | 3 of 34 |
| A member with a long apply queue is not admitted | 1 | 12 of 282; 6 of 290 | 4 of 34 |
| With a [spare apply thread](bug-209-large-deletes-share-an-entry.md) instead | 1 | 6 of 332; 0 of 336, of which the slowest took 9.9 s | 3 of 41; 2 of 48 |
| The fix | 1 | 0 of 1,552, of which the slowest took 4.0 s | 2 of 54 |

The documents of that script have over 16 KiB, so they wait in the window behind the load's batches. Letting smaller writes pass there was not tried, because a stream of them would starve a load.

## Cost

The killed node was in sync again 20 s after its restart, instead of 13 s. Until then the load runs at most at a third of one client's speed, which also holds while an evicted slow node stores the log
but cannot apply it in time. The pauses need cluster version 2.

An independent tester (a model) measured the pauses on one shard of three nodes. Small writes passed within 0.3 s.

| Run | Result |
|---|---|
| 64 bulk clients; a node is killed and restarted | While it catches up, the rate falls to about a quarter, and lines get a 429 after 8 s, in both runs. In the one that saw the admission, that continued for about 8 s after it. Before the fix, no write succeeded for about 20 s. |
| 24 clients write documents; busy loops share one node's core | 250 documents a second just after its eviction, then 47 for the remaining 44 s, as before the eviction. |

Both remain. The pauses last as long as the member lags, even if it does not gain. A time limit was not tried: it would leave a slow member out for the whole load.
A request also keeps the `is_throttled` of its arrival while it waits. Evaluating that at each decision was tried and dropped, because its gain could not be measured: in one run with it and two without, [bug 1122](bug-1122-purge-blocks-load.md) stopped the writes first.

The tester has three further leads, none of them confirmed:

- Steps of updates ignore `has_lagging_candidate`, so a returning replica may stay out for a whole update.
- A floor queues behind user writes in `propose_queued_writes`, so 512 unapplied entries or 32 MiB on shard 0 should delay a failover.
- Once, a node died while SIGSTOP held it, without a log line. The same seed passed, so it was probably a signal from outside the test.

## Tests

`ApplyBacklog.beyond_the_trimmed_log_delays_the_admission` in the simulator.

`test_large_puts_succeed_during_a_load_while_a_replica_catches_up` shows what remains, and is expected to fail: four puts of 34 KB behind 30 bulk requests get a 429 after their wait in the window.
It passes with small puts, with one bulk request, or once the replica is in sync. It does not show the 503: 60 concurrent document writes of that size waited up to 8.9 s, and then all succeeded.

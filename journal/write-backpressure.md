# A load into 400 shards collapsed beside 20 searches a second

## Problem

`load` of 400,000 passages into 400 shards on three nodes gave up beside 20 searches/s. Most searches were refused, and primaries reported healthy
secondaries as stalled.

The first guess was that an entry waits in the apply queue behind 399 other shards. That was wrong: in the collapse, the apply threads slept 60% of the
time. Each node's event loop was runnable 91% of the time, and a fence took 450 to 980 ms on average. Three things fed each other:

1. **A TLS connection moved 16 KiB in each iteration of the loop**, in each direction, because Asio's asynchronous operations handle one record.
   An iteration that touches 400 shards produces 20 to 50 KB of fences and responses for each peer (estimated from the messages' sizes). The backlog in the
   sockets then grows whatever the processor does, and log entries crawl.
2. The loop had the same priority as five threads that check and apply writes, and got a quarter of a core.
3. A late fence makes the gateway retry and hedge: 826 searches caused four times the fences that they needed.

A write that then timed out on one shard made `load` send its whole request of 32 MiB again.

## Changes

All runs: GCC build, three nodes of two threads, one gateway, all on the same three cores of a Zen machine with a load average of about 100.
Each row is one run, so only the difference between collapse and no collapse is reliable.

| Build | Load | Full searches | p50, ms | Epochs for stalls |
|---|---|---|---|---|
| Before | Not done after 60 s | 22% | 838 | 212 |
| A: writes at nice 5, and backpressure | Not done after 75 s | 32% | 837 | 38 |
| A and B: a cheaper loop, prompt repeats, no word segments during a load | 42.5 s | 100% | 57 | 0 |
| A, B and C: many TLS records in an iteration | 52.7 s | 100% | 60 | 0 |
| The same with writes at nice 0 | 36.5 s | 98.7% | 223 | 0 |

On six cores, the priority alone (set with `setpriority` on the old binary, for the flush threads too) took the load from 42.7 to 27.4 s, and full searches from 33% to 100%.

- **Backpressure** (`ApplyQueue`). With more than four queued tasks for each thread, a write of more than 16 KiB waits until those tasks have started,
  before it is checked and logged. Each of the few check threads admits one write for each pass of the queue, so the window needs no tuning, and other
  primaries cannot starve a node's own writes. Waiting before the log is invisible to the stall and visibility timers. Small writes are exempt, because
  they share apply tasks, which single admissions prevent. Its gain was not measured alone.
- **The stall rule is unchanged.** A rule that excuses a member whose node makes progress would also excuse a node that is really slow, and would need a
  protocol change. Threads that start no task for 250 ms hold no write back, so a hung disk is noticed as before.
- **Repeated scans.** A scan that lacked a written-back position waited until all *committed* entries were indexed, a whole pass of the apply queue.
  The proof in [scan-fence.md](scan-fence.md#the-proof) needs only that position to be visible, so it now waits for no more.
- **The loop.** Each shard of a scan copied its `ShardState` three times, and each timer tick rebuilt every replica's vector role.
- **Word segments.** A shard took half a second without writes for the end of a load. With 400 shards that is the gap between two requests, so small
  segments were built again and again: 39 of the run's 192 processor seconds. They now wait while the node has a backlog.
- **TLS** (`TlsSocket`). After the handshake, Asio's synchronous operations encrypt and decrypt in memory, and the socket moves up to 256 KiB at once.

With all changes, on six cores, the original reproduction loaded in 18 s, and all 350 searches were full, with a median of 23 ms (one run).

## A burst of 3,500 single puts a second

100,000 passages on eight shards, three nodes of one core each, 1,000 searches/s, and 35,000 writes in 10 s. The client drops a write when 4,096 are open.
The machine was so busy that an earlier run without a burst, at 1,500 searches/s, had a p99 of up to 78 ms. Builds alternated, except for the last two.

| Build | Writes done | Searches refused, % | Search p50, ms | Worst p99 in 2 s, ms |
|---|---|---|---|---|
| Before | 25,041; 26,475; 23,095; 24,083; 24,536 | 6.2; 10.4; 9.6; 6.8; 9.5 | 31 to 55 | 529 to 742 |
| The changes above | 20,577; 19,373; 19,291; 21,020 | 1.5; 0.8; 2.3; 0.6 | 13 to 26 | 443 to 899 |
| And groups of entries on different documents | 20,393; 20,973; 21,504 | 1.2; 1.7; 0.8 | 9 to 20 | 327 to 608 |
| And groups within a document | 25,964; 29,457; 28,786 | 0; 0.8; 0.5 | 8 to 9 | 357 to 390 |

The lower priority trades writes for searches. In a profile, 58% of the apply thread's time was RocksDB's write, nearly all of it insertions into
memtables, and a put wrote more rows of summaries and state than of its own. Consecutive entries now share one write (`entry_group.h`), which has those rows once.
The first rule ended a group at a second put to one document, and gained nothing here, because the benchmark puts a contract's passages in order.
A write with a wall still ends the group there, because it reads the document's stored records.

The target, every write accepted within a p99 of 50 ms, is missed.

## Next steps

- **The burst.** Measure on a quiet machine first. A put still costs two round trips from the gateway, a timer every 50 ms while it waits
  (`watch_primary`), and two request rows. Writes queued for a second although a node was not always saturated, so try a larger `proposal_window_entry_count`:
  scans no longer wait for all committed entries. Puts in order reach one shard at a time, so that window may be the limit. Neither was tested.
- **A slow replica.** With a node stopped for 900 ms of each second, the median put still takes 436 ms, because no single wait reaches the stall timeout.
  A counter in `Primary` is not enough: it restarts with each epoch, and cannot judge a slow primary. Let each node report the share of the last seconds
  for which its loop was late, next to `is_node_overloaded`. The planner then treats a node as stalled for all its shards while that share is far above its
  peers', with a longer time for readmission. `StallPolicy::kIgnore` already covers a majority of slow nodes.
- **Fences** cost a message for each shard. One fence for each pair of nodes, with only the changed shards in it, would make the loop's cost independent of
  the shard count. Gateways also retry `EXCLUSION_DELAYED` without a budget, and `load` repeats a whole request for one failed shard.

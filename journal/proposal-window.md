# Reads after a failover

Reads continue during a failover, but stalled at its end. The writes of 1.5 s committed at once, and a fence waits
until everything committed is applied. At 900 writes/s on one shard, the node's fence histogram showed waits of
50 to 100 ms.

| Option | Verdict |
|---|---|
| Advance the commit position in steps | Does not help: the backlog lies before the new epoch's no-op, and a reader in that epoch must apply up to the no-op. Not built. |
| Refuse writes beyond a small backlog | Turns every failover into 429s. Not built. |
| Queue writes outside the log beyond 128 unapplied entries | Chosen. The backlog then drains in steps that reads can pass between. |

One shard of 100,000 passages on three nodes, with 1,000 searches/s and 2,500 writes/s. The two versions ran
alternately, three times each, on six cores of a machine that was otherwise busy. Each run paused a backup and then
the primary.

| | Without the window | With it |
|---|---|---|
| Slowest search in the second in which writes resume, paused backup | 231, 270, 270 ms | 25, 32, 46 ms |
| The same, paused primary | 312, 244, 206 ms | 42, 47, 35 ms |
| Slowest search at any time | 312, 270, 270 ms | 83, 66, 54 ms |
| Slowest write | 1.75, 1.80, 1.71 s | 1.91, 1.96, 1.82 s |

The cost is that the backlog drains more slowly. At 900 writes/s the gain was within the noise: 61 to 86 ms
without the window, and 26 to 58 ms with it, beside up to 71 ms at the moment of the pause itself.

The window counts entries, not bytes, so it does not shorten the fence's wait during a bulk load.

## 512 entries

Scans no longer wait for the backlog ([scan-fence.md](scan-fence.md)), so the window now protects only gets, counts and lists. But an entry stays in it for
two round trips, a sync and an apply, and that limited a shard's rate. [write-burst.md](write-burst.md#one-shard) has the measurements. With 512 entries, a get after a
failover may wait for about 50 ms of applying instead of 13 (calculated).

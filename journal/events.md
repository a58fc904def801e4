# Storms, bursts and maintenance under load

## The storm's roofline

A profile of a repair of a million rows on a busy Xeon, with all three replicas drifted, gave 12.5 µs a row and replica. An idle EPYC took 12 µs.

| Work | Share, without merges and the scrub |
|---|---|
| Building the layout | 36% |
| Decoding and embedding a third of the texts | 29% |
| Reading records and old vectors | 10% |
| Copying two thirds, on both sides | 10% |
| Attributes and IDs | 8% |
| Writing the vector file; the rest | 3%; 4% |

So a shard of 5 million costs each node 60 core-seconds. Searches leave a node of the fleet about 3.3 of its 6 cores, which gives 18 s. Embedding and the layout alone would take 12 s. The
first full-size run took 47 to 55 s, and used only about 2.5 of 4.5 idle cores. Waiting was the larger loss, so these designs for less work were calculated, and none was built:

| Design | Time to full answers | Why not |
|---|---|---|
| Keep the indexed row when a rewritten vector fails its digest | None | It would cancel the injected fault instead of repairing it. |
| Two replicas embed, and the third copies and builds first | 86% | One replica then has the shard's searches for longer, which is the storm's worst phase. A slow third one loses the gain. |
| Each replica embeds, indexes and at first serves a third of the versions | About 50% | Searches would need shares of a shard. It is the next step if 30 s is still missed. |
| Copy finished layouts | No gain | The receiver must decode each vector again to check its digest. |
| Overwrite a vector record in place | 97% | It saves the zeros and discards on a slow disk, but leaves a gap after each record, which every start would read. |

## What a real node showed

A rehearsal had three nodes of 24 GiB with 65 million passages each, 3,000 searches/s, and one drifted shard. The first replica was complete 22 s after the release. From then on, 80% of the
searches were refused, and p99 was 360 to 840 ms.

- **The first replica to finish was on the node that the gateway had avoided.** It had the most idle cores because it was slow. It then got every search of that shard, and no hedge could replace it.
- **It began to merge the repaired layout into one of 30 million rows.** Its memory rose from 12 to 18 GiB in 18 s, at the expense of the texts in the page cache. A disk read took 4.6 ms there.
- **Writes took up to 3.4 s.** The likely cause is the lock of the vector file, for which a write competed with six workers. That was not profiled.

| Change | Its own effect |
|---|---|
| A search leaves a returning shard out again, instead of waiting for its only replica | In the coordinator's test, with a replica that takes 800 ms, every search ends within 50 ms. The cost is partial answers until a second replica is back. |
| A layout of over 10 million rows is merged only with a quarter as many | No merge follows a storm of one shard a node. A search visits one more layout, and the old one keeps 14% deleted rows. |
| Vector files leave the page cache | 102 MB of a file fell to 8 MB, 45 s after a start. |
| A write to a replica in a large repair leaves its vector to the workers | Not measured |
| A worker opens up to six ranges before it waits for a donor | Not measured. With a round trip of 7 ms, a worker had waited for an estimated 40% of its time. |
| [The idle class](idle-class.md) | Not measured alone |

A node-side limit was the other option for the return. `ReturnLimiter` already is one, but it sees only the scan queue, and not slow text reads or withheld cores. Holding the shard back until two
replicas are done would delay full answers by several seconds even when the first is fast.

A wrong guess: the old run's requests were not tripled by asking all replicas of a drifted shard, because refusals are cached. Another: with a cold page cache on the development machine, the workers
waited for the disk for only 0.1 s of a repair.

## The burst

The 0.57 cores of the `repair` threads were merges of small layouts and the scrub, and were 3% of a node's and a gateway's time here. The profile of a put is flat: about 100 µs on each replica's apply thread,
of which RocksDB's write is a quarter, and 200 µs on the gateway. So 3,500 writes/s need about three cores in all, and the earlier runs, which accepted 60%, had four for the searches and the client too.
The write path was not changed.

## Others

- **An upgrade** made 70% of the scans fence, because a digest update counted as a global entry. It now counts so only in its own space.
- **The descriptor table.** Every event's first window had a p99 of 37 to 175 ms, and so had the control. Linux stalls a threaded process for 32 to 40 ms whenever it doubles its table of file descriptors, which
  happens as connections open. Servers and the load generator now grow it at start. The benchmark also got a warm-up, so the two effects were not separated.
- [node-phases.md](node-phases.md) has the handover and the warm-up.

## Measurements on an idle machine

[performance.md](../docs/performance.md#failures-and-maintenance) has the final table. An earlier run had the handover, the warm-up and the idle class, but none of the later changes. It had two shards of
2.5 million, three cores a node, 6,448 searches/s and no answer checks. Without each event's first window, its worst p99 was 8 ms for a kill, a pause, both suspensions, a rolling restart and a backup of 38 s.
The storm had 11 ms, and then 35 and 63 ms at the return, with 0.25% missed and full answers after 17.9 s. The burst, the upgrade and the added node did not finish within that run's time.

## Next steps

1. The burst is in [write-burst.md](write-burst.md).
2. The return of a drifted shard is in [shard-return.md](shard-return.md).
3. A backup and an upgrade are in [model-loading.md](model-loading.md).
4. Compare the idle class with nice 10 on an idle machine: `setpriv --bounding-set -sys_nice --inh-caps -sys_nice` disables it.

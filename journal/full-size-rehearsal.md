# The rehearsal of the full-size run

[full-size-run.md](full-size-run.md) has the run itself. This page records the earlier attempts, with model format 2.

A run with 2 billion passages costs 35 core-hours a minute. Its condition was an unattended run of `bench/fleet` at a twentieth of the
size and the same density, with p99 ≤ 50 ms at 3,000 searches/s. **The rehearsal missed both parts, so the large run was not started.**

One run of `514baf7`: 20 shards of 5 million spliced passages × 3 on 12 eight-core AMD EPYC virtual machines with AVX-512 VNNI, two
gateways with `--replica-choice spread`, and one machine for the controller and the client. The model was an early format 2 fit on `bench sources`.

```sh
python3 -m bench.fleet ROLE --host HOST ... --shards 20 --count 100000000 --storm-shards 2 \
  --rates 500,1000,1500,2000,2500,3000 --gateway-options=--replica-choice=spread
```

## Load

Each group of three nodes began at about 130,000 passages/s. After 70 to 100 s, RocksDB stalled its writes, the controller evicted
stalled replicas, and 5 of the 12 `load` commands gave up. The other seven took 133 to 294 s. The five were resumed by hand, which took 135 s more.
See [write-path.md](write-path.md).

Per passage and replica, the nodes ended with 550 bytes of disk and 339 bytes of anonymous memory. The limit of 256 bytes plus 512 MiB a
node is 277 at this density, so memory is 22% over. It was measured after the storm, and the excess was not examined.

## Searches

| Searches/s | p50, ms | p99 of the answered, ms | Refused |
|---|---|---|---|
| 500 | 28 | 51 | 0 |
| 1,000 | 34 | 62 | 0 |
| 1,500 | 47 | 86 | 0 |
| 2,000 | 68 | 121 and 126 per 5 s | 2% |
| 2,500 | 95 | 129 and 147 | 25% |
| 3,000 | 100 | 134 and 135 | 38% |
| 500, two shards fully drifted | | 46 to 55 | 0 |
| 500, one node frozen | 26 | 48 to 56 | 0 |

Only the drifted shards were excluded. Their injection took 87 s, probably because it shares the background budget, which is near its floor at this latency.
All replicas were verified 12 s after its reply, by when the traffic had ended: the repair itself ran without searches.
All 12 nodes checked 400 answers of each phase against their part of the corpus, and none was wrong.

## Against the simulator

The simulator predicted 40 to 48 ms at 1,500 searches/s for this cluster, and the run gave 86. Its scan costs were too low for these
machines, as on the slice, where it overestimated the capacity by 45%. For 240 nodes it predicts 45 to 53 ms at 500 searches/s.

The scan is the bottleneck. At saturation, 96 cores answer 1,900 searches/s over 20 shards, which is 2.5 core-ms per search and shard. The
rehearsal's target needs under 1.6, and 6,000 searches/s on 240 nodes under 0.8, both before any slack for latency.

![Latency and refusals as the rate rises](images/rehearsal.png)

## After the second round of speed work

The budget for separate machines did not allow a second rehearsal at a twentieth of the size. `0a5171d` ran at an eightieth instead, with the same
driver and density: 5 shards × 3 on three eight-core nodes of one machine. It ran unattended, and **missed the latency again**, so the large run
was still not started. [docs/scaling.md](../docs/scaling.md#measurements) has the rates.

- Saturation is at 2,600 searches/s, or 1.8 core-ms per search and shard, against 2.5 before on other machines.
- At 1,000/s, p99 was 62 to 80 ms while a shard was being drifted, and 79 to 81 ms with a node frozen. The injection took 47 s and outlasted the traffic.
  The repair took 8 s more.
- Memory after that was 287 bytes a passage, against a limit of 277.
- The default replica choice spreads only while unspread scans take under 29 ms. One pass over five shards takes about that long even at a low rate, so
  it probably never spread. Forced spreading cut p99 by 14 to 37% below saturation, in one run after a restart, with 13 refusals at 1,500/s. The threshold should
  depend on the replicas per node; that was not built.

## One group at 65 million passages

The fleet of 96 nodes needs each node to load and serve 13 shards of 5 million with 6 cores, 24 GiB of memory and 32 GiB of disk. One large machine hides the
effects of a small page cache and of a virtual disk. Does one group of three such machines get through the load, how long does it take, and which rate does it then serve?
The smallest cluster for that has one group, a gateway and a control machine: 26 cores.

It took 20 core-hours. The load began with `4a72b125`, and continued with `df6c3f0e` from 19 million passages. Each figure is from one run, and none of the checked answers was wrong.

| Question | Result |
|---|---|
| Load | 1,559 s, and 207 s more for the layouts. The word index took 40% of the node's processor time. |
| Anonymous memory | 13.1 GiB during the load, 17.0 in the last merges, and 187 bytes a passage afterwards |
| Disk | 379 bytes a passage. **One node filled its disk,** and recovered by reopening its database. A compaction of the whole ID table had kept 6 GiB of obsolete files. |
| Restart, `cf257940` | 3 to 5 minutes until the layouts were built |
| 2,000 searches/s on this one group | p99 of 49 ms after the load, and 159 after the restart |
| One shard drifts, at 3,000/s | Full answers 33 s after the injection, with a p99 of up to 840 ms |

The index took only 0.3 to 0.5 ms a query. Texts that were not in the page cache took 4.6 ms a read, and the hosts withheld up to 2.5 of a node's 6 cores.
Each machine's disk is two file systems, of 24 and 8 GiB. The word index is on the smaller one.

## Power losses and partitions at 400 shards

One machine cannot lose unsynced writes, or cut its processes off at the level of packets between kernels. Do the promises hold at 400 shards when whole
zones lose power or are partitioned? The audit runs on 24 two-core nodes, three machines for etcd, controllers and gateways, and one client.

On `2c5715f5`, the scenario `features` with seed 31 ran for 170 s. It had three partitions, five power losses, 83 drifts and 10 changes of the model.
Two of the power losses hit all nodes, and one of those all other servers too. The check of 321,369 requests found no violation.

## One group before the run of 0.4.0

0.4.0 refuses work on a full disk, and limits the memory of repairs. Does a node with 24 GiB of memory and 32 GiB of disk still load and repair 65 million passages, with which peaks, and does 0.3.0
start on its data? The smallest cluster for that has one group, a gateway, a client and a control machine: 28 cores.

It took 20 core-hours. Each figure is from one run, and none of 450 checked answers was wrong.

| Question | Result |
|---|---|
| Load, `5d2ed56e` | 1,243 s, and 54 s more for the layouts. 6.5 GiB of disk stayed free. |
| Anonymous memory | 11.4 GiB when idle, 13.6 during the load, 17.4 in the last merges and 16.7 during a restart |
| 0.3.0 on the same data | It was ready after 94 s. |
| 30% of all vectors drift, `5d2ed56e` | **Every node filled its disk:** [bug 999](bug-999-partial-repair-fills-the-disk.md). |
| The same, `ec7b3346` | 6.2 GiB of disk stayed free, and memory peaked at 17.3 GiB. The repair took 208 s beside 2,000 searches/s, one shard after another, with 1.45 cores idle. |
| One shard drifts | Full answers after 22 and 23 s, with the two builds |

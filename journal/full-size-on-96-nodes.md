# Two billion passages on 96 nodes

## Question

Do 96 six-core nodes and 12 six-core gateways, or 648 cores, serve 6,000 searches/s over 2 billion passages within 50 ms, with TLS, API keys and the audit log?
Where do they saturate, and what do a storm, a lost node and a write burst cost? No smaller cluster has both the width of 32 groups and 65 million passages a node.
[The rehearsal](full-size-rehearsal.md) showed that the data fit.

## Result

Yes, on these hosts. The [figures](#figures) are below. The run took 49 minutes, or 548 core-hours, of which the load took 28 minutes.

- **The product is now close to the floor.** The prototype's `no-scan` had a p99 of 28 to 43 ms (three runs of three clients), and the product 34 to 39.
- **The first three runs missed or barely met the objective,** with 57, 44 and 49.7 ms. They began 40 s after the last layout was built. The page cache may still have been filling; that was not isolated.
- **The gain since [the width runs](width-of-32-groups.md) is partly the hosts'.** The prototype had 39 to 97 ms there. The product's p99 was twice the prototype's then, and is about 1.1 times now. The changes were not measured one by one.
- **The first miss at 15,000/s was the clients'.** They waited up to 0.9 s for connections. The cluster's own saturation lies at or above that rate, and was not found.
- **Seven nodes were killed for lack of memory near the end of the load.** The driver's temporary gateways ran on the nodes, and each loaded a search sample of about 6 GiB from shards that were complete.
  The author of the sample had warned of this, and I wrongly assumed that no sample is read during a load. The nodes were restarted by hand and caught up, and the loaders now have no sample.
  A default of a quarter of the machine's memory remains a risk for a gateway that shares its machine.
- The word index was on a second file system, so `disk_bytes_per_passage` in the reports lacks its 88 bytes.
- `later-check` checked the answers of all runs after the first together. Its `failed_phases` only means that this directory has no phase reports.

## Leads

| Observation | Next step |
|---|---|
| A zone that is cut off keeps p99 between 90 and 260 ms for all 15 s, with two thirds of the cores idle before. The time is on the nodes (p99 71 ms) and in the gateways (29 ms). | Reproduce it in the latency simulator. Check the fences, and how the load is spread over the two remaining replicas. |
| The storm has a p99 of 119 ms as the drift begins, and of 72 and 54 during the repair. | Profile the exclusion of a shard from a shared layout. |
| In steady traffic, nodes excluded 5,500 shards a second, although every answer was full. | Find the reason. Each such refusal costs a retry. |
| A write takes 30 ms at the median. | Most of it is round trips through the tunnels. |

## Figures

This cluster held 2 billion passages on 400 shards × 3, and ran commit `b8ee14e2` with TLS, API keys and the audit log. Its servers had 648 cores: 96 nodes in three zones and 12 gateways,
each with six cores, 24 GiB of memory and 32 GiB of disk. The controller and etcd used 0.3 cores of one of the four client machines.

[`bench/fleet`](../docs/internals/benchmark.md#separate-machines) sent the mixed profile with 35 writes/s. Latencies are those of the answered searches at the clients, from the scheduled time. None of 3,000 sampled answers,
from every phase, differed from an exhaustive search of all 2 billion passages. [`bench/results/full-b8ee14e`](../bench/results/full-b8ee14e) has the reports.

```sh
python3 -m bench.fleet ROLE --host HOST ... --shards 400 --count 2000000000 --zones 3 --fault-rate 6000 --storm-stride 13 \
  --rates 3000,6000,9000,12000,15000 --phases steady capacity loss storm writes --controller-options=--rebuild-timeout-seconds=3600
```

The load took 1,611 s, and the index was complete 90 s later. A replica then took 188 bytes of memory a passage, and a node at most 18.6 GiB at any time.

| Searches/s offered | Runs | p50, ms | p99, ms | Full answers |
|---|---|---|---|---|
| 3,000 | One of 10 s | 14 | 32 | All |
| 6,000, within 3 minutes of the load | Three of 15 s, one of 10 s | 24, 21, 19, 18 | 57, 44, 50, 42 | All |
| **6,000, from 5 minutes after the load** | Three of 15 s | 20, 17, 17 | **39, 35, 34** | All |
| 9,000 | One of 10 s | 31 | 80 | All |
| 12,000 | One of 10 s | 35 | 76 | All |
| 15,000 | One of 10 s | 67 | 1,174 | 93% |
| 15,000, with four threads in each client instead of two | One of 10 s | 47 | 82 | 99.9% |

At 6,000 searches/s, the gateways' own p99 was at most 30 ms. A node used 2.0 of its cores and a gateway 2.2, and 0.13% of the searches needed a second scan or a fetch.
A search took 28 core-ms in the node processes, and 2.3 in a gateway.

| Event at 6,000 searches/s, one run each | p99 per 5 s, ms | Refused | Further result |
|---|---|---|---|
| A node stops without closing its connections | 32 to 38 | 0 | |
| A node loses power, and returns | 31 to 50, and once 62 | 0 | It served again after 80 s. |
| 3,500 writes/s for 25 s | 39 to 46 | 0 | Every write was accepted, as in a further run of 90 s. |
| Every vector of 30 shards drifts | 39 to 72, and 119 as the drift began | 0 | Answers were full again 29 s after the repair began. |
| A zone's nodes are cut off for 15 s | About 220 | 0.1% of the run | No answer was partial, and no write took over 1.6 s. |

In the storm, exactly the 30 drifted shards were left out, and no node had more than one of them.

The machines were AMD EPYC virtual machines, whose traffic passes through tunnels that use their cores. A program that only sends the messages had a p99 of 28 to 43 ms on them.
**The tail depends on the hosts.** These withheld up to 2 cores from a gateway at 6,000 searches/s. Dedicated machines were not measured.

# The limits on nodes of 65 million passages

## Question

The fixes of bugs 201 to 204 were measured on nodes of up to 12 million passages. On nodes of the manual's sizing, do a partial drift, an update and a delete of half the passages end
without a restart? Do answers and writes continue when one of four nodes is lost? Is a model upgrade that does not fit refused beforehand? One machine lacks the disk for four such nodes.

## Cluster

Four six-core AMD EPYC virtual machines with 23.5 GiB of memory, an eight-core gateway and one controller, without TLS or zones. They held 85 million passages of the mixed profile in 17 shards, so
a node had 12 or 13 replicas of 5 million. Each had 24 GiB of disk, and 8 GiB more for its word index, which its reserve does not count. The searches ran at 1,000 a second beside 35 writes a second.
Their answers were not checked against the corpus. Each row is one run, on the data that the rows above it left.

The build was `6b3bbe8c`. From the second update on, the nodes also had the fix of [bug 1005](bug-1005-update-delays-searches.md), for which they were restarted.

## Results

The memory is the highest anonymous memory of any node, sampled every 2 s. A node that had loaded needed 11.5 GiB.

| Work | Time | Memory | Least free disk | Searches |
|---|---|---|---|---|
| The load | 910 s | 17.2 GiB | 6.8 GiB | None ran. |
| A model upgrade | | | | Refused: the nodes lacked up to 4.4 GiB of disk and 5.8 GiB of memory. |
| An update of 42.5 million passages | 23 minutes, of which 2.7 before the first step | 20.5 GiB | 1.6 GiB | A third or more were refused, which is bug 1005. |
| An update of 3.3 million | 92 s | | | All were full, with a p99 of 43 ms. |
| A drift of 60% of every shard's vectors | 357 s | 19.6 GiB | 4.5 GiB | All of the first 100 s were partial, with a p99 of 29 ms. |
| The loss of a node | 168 s until three replicas were rebuilt | 17.7 GiB | 4.4 GiB | All of 170 s were full, with a p99 of 28 ms, and no write failed. The other nine replicas waited for room, as `status` said. |
| A delete of 42.5 million, with that node still lost | 532 s | 22.5 GiB | 4.2 GiB | In its first 40 s, 0.08% were refused, and p99 fell from 319 to 50 ms. |

No process restarted by itself, and the counts of the updates and of the delete were exact.

- The nodes injected the drift one shard after another, so only a few shards were repaired at a time. Drifts of 10% and 100% did not run here.
- The delete's peak rose for two minutes on one node, and then fell by 6.8 GiB at once, as when a merge ends. It left 1 GiB of the machine's memory.
- The slow-node rule of [bug 213](bug-213-slow-replica.md) evicted healthy nodes five times in the last three minutes of the load. It now averages over a minute during a load.
  A second load with `7d5de282` took 907 s and had no such eviction, and no refusal for lack of memory. It still had 16 evictions of single replicas in its first minute.
- During the first update, 226 epochs evicted a stalled replica for a moment.

The same update on `7d5de282`, without searches, took 20 minutes and 20.2 GiB, and was not refused for lack of memory. It had one eviction of a slow node, and 195 epochs with a stalled replica.
In its last 10 s and just after it, one node missed its heartbeats at least three times, without a restart. The cause was not examined.

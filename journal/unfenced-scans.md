# Scans without a fence

[docs/internals/unfenced-scans.md](../docs/internals/unfenced-scans.md) has the rules that are built, and their proof. This entry has the options, the changes from the
modelled design, and the evidence. The tables of options are counts and estimates; only the section on measurements is measured.

## Problem

In a bare fan-out to 67 groups on 201 machines, the fence added about 17 ms to the gateways' p99, although it overlaps the scan. Each search
waits for the slowest of twice as many machines, over two nested round trips. The fence answers two questions:

1. Has this replica been evicted without knowing it?
2. Has a read elsewhere returned an entry that this replica has logged, but does not show yet?

A replacement must answer both without a clock, keep P4, and need no controller for a search.

## Options for question 1

The counts are for 32 groups, 8 gateways and 6,000 searches/s. A batch every 10 ms makes 800 batches/s of 7.5 searches. They assume one message
for each reply, no hedge and no shared fence, and leave out threshold updates, which are equal in all options.

| Option | Messages a batch | Messages/s | Sequential round trips | Verdict |
|---|---|---|---|---|
| Today's fence | 128 | 102,400 | 2, in 32 calls | 17 ms at 67 groups |
| The gateway also asks a second replica | 128 | 102,400 | 1, in 64 calls | 9 ms at 67 groups. It has no new outage, but keeps half of the cost. |
| Leases | 64 | 51,200 | 1 | After a frozen clock, a deleted passage reappears. |
| Each gateway holds the floors, and an activation waits for all gateways | 64 | 51,200 | 1 | One dead gateway stops every failover, so a zone's loss does. |
| The scanned nodes hold the floors | 64 | 51,200 | 1 | A batch reaches 32 of 96 nodes, so an activation needs 65. A zone's loss leaves 64. |
| The gateway reads etcd through a controller | 66, and 6 for etcd | 57,600 | 3, in one call | A restored etcd forgets an activation and makes reads stale. Today it does not. |
| Three controllers are witnesses: read all, write one | 70 | 56,000 | 1, in 35 calls | The earlier proposal. See below. |
| The same with majorities | 70 | 56,000 | 1, in 34 calls | With two controllers, one failure stops every failover. |
| Two floor shards: read both, write one | 76 | 60,800 | 1, and 2 in 4 calls | The remaining outage gets rarer, but the loss of either shard makes all scans fence. Not needed yet. |
| One floor shard, read after a fence | 70 | 56,000 | 1 in 31 calls, 2 in 2 | Built first. It did not lower the median. |
| **One floor shard, of which the gateway asks all replicas** | 70 | 56,000 | 1, in 32 calls and 2 of 3 | Chosen |

The controllers as witnesses passed a Spin model of their own, but are a second replicated store. They need rules for seeding a restarted
witness, for a witness's identity, for the handover to new witnesses, and for finding the last witness set after a restore of etcd, which stayed
unproven. One stopped controller makes every scan fence. Controllers that share a zone can also block the failover after its loss.

A shard already solves all of that. It has incarnations, moves, recovery from disks and from a restored etcd, and placement across zones. Its
fence needs only a majority, so scans stay unfenced without any controller, and while a zone is down.

### One outage cannot be removed

Suppose that a search of shard s consults a set R of processes that has no majority of s. Partition R and the gateway from the rest, which has
a majority of s and a controller. Without clocks, R cannot tell this from a healthy cluster, and answers. So the rest must not evict R's replica
and write. Every option that asks less than a majority of each shard therefore blocks some failover, and can only choose which.

Here the writes of shard s wait if the floor shard cannot commit **and** an in-sync replica of s is silent. Reads of s continue with fences. The
floor shard then has lost its majority or cannot recover, so answers are already partial and an operator is needed. One zone cannot cause
it, provided that no zone has a majority of the floor shard. Declaring the silent replica lost ends it.

## Options for question 2

A node gets 109 of 3,500 writes/s. Assume Poisson writes of one passage, 20 ms from logged to visible, and 5 ms more until stable.

| Option | Batches that wait, at 35 and 3,500 writes/s | Verdict |
|---|---|---|
| Fence if any entry is pending | 58%, 100% | At 3,500 writes/s, 28 of 32 groups fence. |
| Log each write-back as a floor | No fence, but 16% and 100% wait for stability | A write-back happens when a replica is dead, so reads would wait for the floor shard's failover, and for a controller. |
| Reveal only entries that all replicas have indexed, and compare index snapshots | As the next row | It needs no code for each kind of entry. But gets would need a store snapshot for each entry, and the visibility timeout would have to go. |
| **Scan the stable snapshot, and test each later entry** | 0.0002%, 0.02% | Chosen |

The last row has 87.5 pending passages in the cluster and 7.5 queries. Each passage replaces or enters a node's 10 hits of 62.5 million with a
probability of 3.2e-7. Documents of 100 passages would raise it to at most 2% of the batches and 0.3% of the searches. It assumes that queries
are independent of writes. A client that searches for what it has just written can conflict, and then pays for a fence and a second scan.

[scan-fence.md](scan-fence.md) rejected the stable snapshot, because a replica hears of stability after the client may have its acknowledgement.
The test removes that objection. In return, an unfenced scan needs no `wait_until_stable`, and the test looks in one direction only.

## Changes from the modelled design

| The models | Built | Why |
|---|---|---|
| The floors are read after a fence, and the floor shard's scans always fence. | The gateway asks all replicas of the floor shard, and needs a majority in one activated epoch. That epoch is the floor shard's own floor. | One nested round trip in a search costs the median as much as 32. With the first version, it was 16.9 to 19.4 ms against 17.9 to 19.2 with fences. The second also needs no rotation or hedging. |
| Replies carry epochs, and the gateway compares each shard's. | Requests carry the floors, the replica compares, and the gateway confirms one version number. | No work for each query and shard, and no change to coverage or retries. A stale replica fences instead of answering in vain. The price: a changed floor repeats the searches in progress. |
| Every dropped reader needs a floor. | A reader that has reported the epoch needs none, and fences. | Moves would otherwise repeat all searches in progress, and would stop their shard's writes while the floor shard is down. |
| The controller calls the primary. | Requests travel in the assignment, and results in the report. | The controller gets no new I/O, and a primary behind a relay works. |
| A row for each floor | Two packed arrays in `ShardState` | Snapshots copy them without new code. They take at most 6.4 KB for 400 shards. |
| Each tenure seeds all floors. | It requests only unknown ones. | A seed is a write, which activates a pending eviction, and would make every shard with a pending eviction fence. |
| The floor shard is down while the planner can issue no epoch. | Also after 3 s without progress | Full disks and disputed replicas block no epoch. |
| Footprints are computed when an entry is logged, and dropped by truncations. | They are computed by the first scan, and cached under the entry's address. | Loads without searches pay nothing, and a truncation needs no rule. |
| A step of a delete by filter has keys. | Every change by filter is global. | It is rare, and its applier is the most intricate. |
| Phrases count as matching. | They are evaluated on the candidate. | A rare phrase has no cutoff, so every pending put would repeat the most expensive searches. |

The design had one hole, which reading the word index showed. A phrase may cross into the next passage of its document. So a put or delete of `X#1`, however far from the
query, can make `X#0` a hit. A query with phrases now conflicts with every entry that changes a part of a document.

Piggybacking the floors on the floor shard's scan was rejected. It saves six messages a batch, but a drifted floor shard would make all scans fence, and an unreachable one
would be noticed only near the deadline.

## Measurements

[The internals page](../docs/internals/unfenced-scans.md#measurements) has the final table and its method. The machine's load average was 50 to 130, so p99 is noisy. What each step gained:

| Step | Case | p50 before | After |
|---|---|---|---|
| Floors, read after a fence | 3 groups, 35 writes/s | 17.9, 18.7, 19.2 ms | 16.9, 18.4, 19.4 ms |
| The gateway counts the majority | The same | 16.9, 18.4, 19.4 ms | 10.4, 10.5, 10.7 ms |
| No test of entries in a request that has a fence anyway | 1 group, 3,500 writes/s, saturated | 37.9, 43.4, 47.8 ms | 28.7, 28.8, 29.5 ms |

In the saturated case, fences from the start take 25 ms, so skipping them still loses 4 ms there. That was not profiled. A likely cause is that the node parses entries on its loop until it
reaches the limit of candidates. Before the last step, shards within the limit stayed unfenced beside fenced ones, and about a fifth of the queries ran twice.

The estimate of 0.02% of the batches is for 62.5 million passages a node, and was not checked. With 20,000 to 100,000, 0.4% to 1.2% of the nodes' queries conflicted. The mixed profile also edits popular
passages and asks for up to 100 hits. The gain at 32 groups on separate machines is not measured either.

The floor adds little to a failover, which the failure timeout of 1.5 s dominates. The shards of a killed node took writes after 1.40 to 1.65 s if the floor shard was intact, and after 1.55 to
1.68 s if it had lost a replica too. The controller survived in those runs.

## Simulator

The simulator has one replicated shard. It plays the data shard beside a floor shard that is a register, and for a second gateway it plays the floor shard.
Only the tests with real processes have two replicated shards at once. 450 seeds pass, a third each with lost disks, restores of etcd and declared losses, with 341,000 checked
answers without a fence. A quarter of those came from a replica with unstable writes.

Each of the 31 removals in `check_removals.sh` is caught. They were applied to a development build, with 24 seeds or fewer. At that count, random runs catch only five: the floor itself, its comparison, the
repeat after a change, the wait for a silent reader, and the test of unstable entries. The others need the scripted executions or the unit tests. Two were missed at
first, and got a test each: the maximum of a floor and a delayed request, and the conflict with a collapsed page.

## Counterexamples

| Simpler rule | Failure | Mutation |
|---|---|---|
| Raise the floor if a member of the last activated epoch is dropped | Epoch 2 admits m and is activated. A restored etcd forgets the activation. Epoch 3 omits m, seems to drop nobody, and m keeps answering. | `READERS_FROM_ACTIVATED_EPOCH` |
| Moves need no floor | The removed voter has not heard of its removal. | `READERS_FROM_NEW_VOTERS` |
| Recoveries need no floor | A replica keeps answering from its fork. | `NO_FLOOR_FOR_RECOVERY` |
| Trust the floor shard after its recovery | It has lost a floor. | `NO_HISTORY_CHECK` |
| The floor shard adds the history itself | A delayed request makes an old floor valid. | `HISTORY_SET_AT_APPLY` |
| Seed with the activated epoch | A floor is acknowledged and lost, and its activation commits after the seed. | `SEED_FROM_ACTIVATED_EPOCH` |
| Seed from etcd at once | A restored etcd has an old epoch. | `SEED_BEFORE_REPORTS` |
| Share an earlier read of the floors | Another gateway has acknowledged a write since. | `CACHED_FLOOR` |
| Check that m is in sync now | m scans while evicted, and is readmitted before the check. | `COMPARE_MEMBERSHIP` |
| Scan the visible snapshot | It shows an unstable write, which a later fenced scan omits. | `SCAN_UNSTABLE_SNAPSHOT` |
| Cache footprints by position | A new primary replaces the entry. | `FOOTPRINT_SURVIVES_TRUNCATION` |
| An update changes only the hits that it names | It makes another passage match the filter. | `UPDATE_HAS_ONLY_KEYS` |
| Test only the hits' keys for a delete | It deletes a copy, and `copy_count` falls. | `IGNORE_COPIES` |

## Models

`experiments/unfenced-scans/check_unfenced_scans.py` runs them with Spin 6.5.2. Each design case is exhaustive.

| Model | Case | States | Result |
|---|---|---|---|
| `epochs.pml` | 3 epochs, 2 faults, 1 write | 33,173,616 | Passed |
| | 3 epochs with voter changes, 1 fault, 1 write | 18,282,419 | Passed |
| | 2 epochs, 3 faults, 1 write | 1,879,004 | Passed |
| | 2 epochs, 1 fault, 2 writes with footprints | 6,671,900 | Passed |
| | 17 mutations | | All violate P4 |
| `conflicts.pml` | 3 documents, 3 entries, with filters, thresholds and `collapse` | 10,080,498 | Passed |
| | 8 mutations | | All change a reply |
| `progress.pml` | A zone is lost; the floor shard is lost | 211; 179 | Passed |
| | 7 mutations | | All block a search or a write |

Two more cases show that the accepting states are reachable. All 42 cases take two minutes on four cores.

The faults of `epochs.pml` are restarts with an empty, outdated or complete disk, restores of etcd, recoveries of the floor shard, and forks.
`progress.pml` checks only that the dependencies have no cycle: a search ends without a controller, and writes resume after a zone's loss. It
is coarse, and says nothing about time. Its case `SILENT_REPLICA_WITHOUT_FLOOR_SHARD` shows the outage that remains.

Two attempts failed. With footprints and three epochs in one case, the verifier had not finished at 3 GB, so the cases separate the two. And
`HISTORY_SET_AT_APPLY` passed at first, because the model had one request at a time, and none could overtake a delayed one.

Not modelled: the floor shard's own replication, which is a register here; the evidence that an incarnation has stopped; a lost majority that keeps
running; halts; `collapse` by field, `after` and `max_document_count`; documents of several passages; and shard splits. A restarted replica's
report does not count after a restore in the model, although it can in the product. The simulator must cover these.

## Next steps

- A split must leave the floors in shard 0. A new shard's floor is unknown until the controller requests it, so it fences meanwhile. A split's entries are global.
- A change of any floor repeated all searches in progress. That showed in the tail, and [zone-loss.md](zone-loss.md) has the fix.
- Conflicts are tested after the scan, so a query pays for two. Where most queries conflict, as on small shards under heavy writes, a node could fence from the start.
- A floor that an activation did not wait for was remembered only by its tenure. [Bug 1190](bug-1190-owed-floor.md) has the fix.

## Independent review

A tester who had not written the code read it against the proof, and scripted a fault for each doubtful rule. Two histories broke P4. Both need a restore of etcd while the floor shard is down, because
the activation then relies on the list of readers and on the evidence that they have stopped.

| History | Cause | Fix |
|---|---|---|
| The restore loses the admission of c. A process with an empty disk takes c's name while c runs behind a partition, and catches up. | Only members of the activated epoch were marked as replaced, so the replacement looked like a restart. | Readers get the same mark. It counts only while an activation may be lost, so other restarts wait for nothing new. |
| The restore loses a move to d, and no reachable `view` file has it. The old voters restart, and their logs show only that a later epoch existed. | d was in no list of readers. | The next epoch records a reader without a name, which waits for the floor. A flag in the tenure would not survive a change of the controller. |

The scripted tests wrote the request `x`, which the simulated store applies as the delete of an absent passage. They asserted whether a scan had a fence, but the checker could not have seen a stale answer. They now write a put.

These attempts found nothing:

| Attempt | Method | Result |
|---|---|---|
| Searches during and right after a write | Four nodes behind proxies with a random round trip of 0 to 80 ms. 17 kinds of search (phrases, `match`, both kinds of `collapse`, cursors, a named wall) ran beside 730 puts, deletes, amendments and updates. Each answer had to equal the one before or after the write, and the latter once anybody had seen it. | All 46,195 answers passed. Three of the four runs had faults: 29 kills, 39 pauses, or 17 drains with 9 upgrades and a declaration. |
| A floor that waits behind a load of shard 0 | 24 clients sent bulk requests of 1.5 MB to shard 0, and a replica of shard 1 was killed. | Its writes resumed after 1.8 to 2.6 s in three runs, and after 1.5 s in one without the load. The machine was busy. The load never reached `max_pending_bytes`, at which a floor gets refused like any write. |

# Scans without a fence

**This is a design. None of it is built: every scan still runs [its fence](scan-fence.md).** The evidence is a proof and three Spin models.
The only latencies that were measured are the prototype's two. All other figures are counts or estimates.

## Problem

In a bare fan-out to 67 groups on 201 machines, the fence added about 17 ms to the gateways' p99, although it overlaps the scan. Each search
waits for the slowest of twice as many machines, over two nested round trips. The fence answers two questions:

1. Has this replica been evicted without knowing it?
2. Has a read elsewhere returned an entry that this replica has logged, but does not show yet?

A replacement must answer both without a clock, keep P4, and need no controller for a search.

## The design in three sentences

Before a shard activates an epoch, the controller logs that epoch as the shard's **floor** in the first shard, the **floor shard**. A gateway
reads all floors with one fence for each batch, beside the scans, and accepts an unfenced reply whose epoch is not below its floor. A replica
replies unfenced only if no entry after its stable position could change the reply, and otherwise fences as today.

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
| **One floor shard** | 70 | 56,000 | 1 in 31 calls, 2 in 2 | Chosen |

The 70 are 64 for the scans, 4 for the floors and their fence, and 2 for the fence of the floor shard's own scan. If the fence's cost is
proportional to the calls that have one, about 1 ms of the 17 remains. That is an extrapolation, and the first thing to measure.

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
it, provided that no zone has a majority of the floor shard. Declaring the silent replica lost ends it (R3).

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

## Rules

The floor shard's **history** is the epoch of the last element of its `recoveries`, or zero. It changes whenever entries may have been dropped.

- **R1. Readers.** A configuration lists its `readers`: the in-sync incarnations of the last activated epoch, and of every epoch issued since.
  Issuing an epoch adds to the list, and only an activation resets it.
- **R2. Raise before activating.** If a reader is not in sync in epoch E, E is activated only after the floor shard has acknowledged a floor of
  at least E. This includes moves and recoveries. The request leaves when the activation is needed, beside the preparation. A pending
  eviction therefore raises nothing until a write waits. A halt for a fork raises the floor too, but does not wait for it.
- **R3. Exemptions.** The floor shard needs no floor, because its own scans always fence. Clusters of fewer than three replicas always fence.
  While the planner can issue no epoch for the floor shard, R2 ignores the readers that have stopped, by the evidence of
  `can_old_quorum_survive`, or are declared lost. Otherwise one lost shard would keep all others from restarting.
- **R4. Floors belong to a history.** A request has a shard's last *issued* epoch, and the history that the controller knew when it chose that
  epoch. It is sent only after the tenure has the reports that allow it to change that shard. Applying it takes the maximum of each number. A
  floor that is absent, or of another history than the answering replica's, is unknown. The controller sends a request for each unknown floor.
- **R5. Read the floors after the search has arrived.** The floor shard answers after a scan's fence, from its newest applied state. Retries of
  a search may reuse the answer. Later searches may not.
- **R6. Compare epochs.** The gateway accepts a shard's unfenced reply only if its floor is known, and at most the reply's epoch.
- **R7. Test the pending entries.** After the request has arrived, the replica reads in one step its activated epoch, a snapshot at a stable
  position, and the footprints of all entries from there to the end of its log, committed or not. That epoch must have its incarnation in sync.
  It replies unfenced to a query only if no footprint conflicts with the reply. A missing footprint conflicts, and a truncation deletes footprints.
- **R8. Otherwise fence.** No search waits for a floor, an activation or a commit. Fenced scans and all other reads stay as they are.

### Footprints

An entry's **footprint** is computed from its payload alone. It is either **global**, or has the routing keys that the entry may change and the
**candidates** that it may add, each a vector with metadata. Conditions, walls and retries only skip mutations, so they are ignored.

| Entry | Footprint |
|---|---|
| A no-op, a barrier, or a filter change's start without a step, cancellation or `document_field_use` | Empty |
| A put, or a `DocumentMutation.Replacement`, which includes amendments | Its key, and a candidate for each passage, whose vector must match its logged digest |
| A delete, a `Removal`, or a filter change's step or `first_step` without texts | Its keys |
| A step with texts, which is an update: it has neither the resulting metadata nor digests | Global |
| A schema change, a migration step, a migration's copies, a restore's entries, a redacted line, a legacy write, a space's opening or retirement, a digest update, any future kind | Global |

A reply's **cutoff** is the distance of its last hit if it has k hits. Otherwise it is the threshold that the scan used, or infinite. A footprint
conflicts with the reply if one of these holds:

1. It is global, or lacks a vector in the query's space.
2. It has the routing key of a hit.
3. A candidate matches the filter, with its wall, and its distance is at most the cutoff. Phrases and `after` count as matching.
4. The filter cannot compare a value of a candidate, at any distance, because that makes the search a 400.
5. It has any key, and the reply depends on rows that are not hits: a hit has a `copy_count` above 1, or the query has `after` and collapses.

A rejection is always fenced. So are the scans of a shard during an update by filter, a declaration, a migration or a backfill. Searches with
phrases or `collapse` will conflict more often than the table says. Count the conflicts by reason before refining any of them.

## Proof

Let a write be acknowledged or read before the search began, and committed in epoch W. Let replica m send an accepted reply in epoch F.

1. **Every activation after F has m as a reader, until one drops m.** F was prepared on a majority before its activation, so every later tenure
   adopts F or a successor, even after a restore of etcd. By R1, those list m, whether or not they record F's activation.
2. **No epoch D with F < D ≤ W has dropped m.** Otherwise take the first. It was activated before the search began. m was running later, so R3
   does not apply, and a floor of at least D was acknowledged. If the floor shard has kept that entry, the read of R5 sees it, by P4 for that shard.
   If a recovery has dropped it, the floor is of a later history. Its request was made after D was issued, so it is at least D too. R6 rejects the reply.
3. **So m has logged the write.** If W ≥ F, its commit waited for m. If W < F, F's preparation did. No truncation removes a committed entry.
4. **The reply has the write.** It is in the snapshot, or has a footprint. Without a conflict, no hit is changed or removed and no row enters
   the hits, so by induction the reply is the same at every position from the snapshot to the log's end.
5. **No later read sees less.** The snapshot is stable, so the existing proof covers later fenced reads, and steps 1 to 4 later unfenced ones.

A floor that is too high only causes fences. So delayed requests, duplicates and deposed controllers are harmless, and R2 need not wait for the
preparation. The proof assumes what replication assumes today: a later activation has a greater epoch, also after a restore.

The [limits of the fault model](../docs/guarantees.md) change in two ways. A majority of the floor shard that is declared lost but keeps running
serves old floors, so answers that already have its outdated passages may also have those of another evicted replica. And under R3, one wrong
declaration or block-device clone suffices where today it takes a majority. That is why R3 applies only while the floor shard is down.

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

## Implementation plan

Each step can land alone. Scans change only in step 4.

**1. The floors.**

| File | Change |
|---|---|
| New `proto/epoch_floor.proto` | `EpochFloor {shard, epoch, history}`. `EpochFloorUpdate {floors}`. `ReadFloorsRequest {known_position, known_history}`. `ReadFloorsResponse {position, history, floors}` has only known floors, and omits them if both numbers are unchanged. The position is that of the last update. |
| `proto/storage.proto` | `LogRecord.epoch_floor_update`, and `ShardState.floor_position`. This raises the database and RPC formats. |
| New `storage/shard/epoch_floor_rows` | Applies an update, with one row for each shard. Snapshots copy the rows, and backups do not. |
| New `node/floor_service` | `RaiseFloors` proposes on the primary. It needs no ticket, and bypasses the proposal window, the 429, and the refusals of a migration or restore. `ReadFloors` uses `fence_scan`, and works on an unverified replica. |

**2. The controller.**

| File | Change |
|---|---|
| `proto/replication.proto`, `replication/configuration` | `ShardConfiguration.readers`, as nodes and incarnations. An older record's are the in-sync members of both its epochs. Above 16, a flag replaces the list and always requires a floor. |
| `replication/planner` | `compare_with_current` adds readers, and `activate_epoch` resets them. `ShardEvidence` gains `acknowledged_floor` and `is_floor_shard_down`. `ShardPlan.required_floor` is set while R2 holds up an activation, and by `halt_shard`. |
| New `controller/planning/floor_writer` | A state machine without I/O. It puts the required floors of all shards in one request, retries, and seeds all shards at each tenure's start and each new history. It sends only epochs that etcd has committed. |
| `controller/active_tenure`, `status` | Sends the requests. A shard that waits names the floor shard and the silent node. |

The floor request is the write that activates the floor shard's own pending eviction. After a zone's loss, the other shards therefore wait for one
more activation and one write. Measure that against the 3 s within which writes must resume. A hung disk in the floor shard delays other
failovers until its eviction, by up to 5 s.

**3. The footprints.**

| File | Change |
|---|---|
| New `replication/pending_footprints` | No I/O. It has one shared, immutable slot for each position after the stable snapshot. `ReplicaLog`'s appends, truncations and resets drive it in the same step, before any `AppendResponse`. Entries that were read from disk are global. |
| New `replica/scan/entry_footprint` | The table above, as a `switch` without `default`. It embeds on a worker when the entry is logged, and puts the vectors in `VectorCache` for the apply. Above 4,096 pending candidates on a node, further entries are global. |
| New `replica/scan/conflict_test` | The five conditions, as a pure function. It costs about 3 distances for each query and node at 3,500 writes/s. |
| `replica/vectors/published_vectors` | Retains the snapshots from the stable position on. The visibility timeout still releases them, and scans then fence. |
| `storage/shard/entry_applier` | Checks with `DRIFTLESS_CHECK` that each changed passage has a key of its entry's footprint, unless that is global. |

**4. The scans.**

| File | Change |
|---|---|
| `proto/search.proto` | `ScanRequest.unfenced_shards`, so that a fence is the default. `ScanResponse.shard_epochs` has the activated epoch of each shard that was scanned unfenced, in every message of the stream. |
| `replica/scan/fenced_scan` | `start_fence` skips the fence and the stability wait of such a shard, unless a footprint is already global, the snapshot is gone, or the node has an unconfirmed pause. |
| `replica/scan/scan_attempt` | Tests each query's reply before sending it, against the slots that it took at the start. It gives the queries that conflict to a fenced scan. |
| New `search/floor_check`, `search/coordinator` | One hedged `ReadFloors` for each batch, which leaves with it. A reply counts for coverage once R6 holds. Otherwise, or after the step timeout, its shards are retried with a fence, which costs the replica no health. An unchecked reply's thresholds count as guesses. |
| `search/scan_plan` | Requests a fence for the floor shard, for a shard whose last floor was unknown or above its route's epoch, for all shards while the last `ReadFloors` has failed, and in a cluster of one group. An aggregator applies R5 and R6 itself. |
| `docs/guarantees.md` | P3 allows a provably current answer from a replica without a majority. P4 is unchanged. |

Never split the floor shard without a further rule: it must answer "unknown" for all floors before its successor accepts one.

**Simulator checks.** Give `tests/simulator` a floor shard beside its data shard, and entries with keys and distances. `checker` compares each accepted
reply with the model's answer at every position from the last revealed one to the last stable one, and needs one match. Add each mutation of
`epochs.pml` and `conflicts.pml` to `check_removals.sh`, and run with `--restore-etcd` and `--declare-lost`. Script these cases:

- Each counterexample above.
- A zone is lost with the active controller and both primaries. Every answer is full, and writes resume within 3 s.
- All controllers stop, and then one replica of each shard. Searches continue, and those without a conflict stay unfenced.
- The floor shard loses its majority, and all other nodes restart. The other shards recover.
- At 3,500 writes/s, under 1% of the searches fence on a data shard.

A property test should apply random entries of every kind to a real store and index, and compare the replies before and after whenever
`conflict_test` finds no conflict. It is the only check of the footprint table against the appliers.

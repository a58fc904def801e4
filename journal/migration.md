# Moving existing documents to one shard

**Problem.** Releases up to 0.2.0 routed `ID#N` by its whole ID. Atomic documents need them on one shard, so on n shards all but one n-th of the
passages of documents move, from every shard to every other. Writes may pause. Reads must stay exact, any process may die, and nothing may be
deleted without proof. [docs/internals/migration.md](../docs/internals/migration.md) describes the result.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Backup and restore | No new code | One client moves all data, for an estimated 17 hours of backup and 20 of restore at full size, without reads. |
| Copy into new shards n to 2n-1, and switch one record | A request's shard ID says which map it uses, so reads never wait. | Shard numbers index vectors in the controller, the gateway, cursors and the API, and only migrated clusters would have sparse ones. Plain passages would be copied too, and lose their versions. |
| Stage the copies outside the index, and store them at the switch | No hidden rows | The switch takes as long as a load, without reads. |
| Move batch by batch, and remove duplicates in the gateway | No second copy | Right for a search's top k, but not for a count. |
| Copy within the existing shards, and hide rows | A migrated cluster equals a new one. Passages that stay are not touched. | One test more in `is_row_visible`, a second copy for a while, and a switch that needs all shards. |

A read under the old map must not see a switched shard. Carrying the map's version in every request would never block a read, but each kind of request,
and the aggregators' batches, would have to pass it on. One check in the router covers all of them, for one more call per read during the migration.

Sums per pair of shards are compared, and not one total, so that a shard that has lost all its replicas does not block the others for good.

## Measurements

`tests/compatibility/check_upgrade.py` with the binary of 0.2.0: three nodes with three replicas, two gateways and the checking script on four cores
of a Xeon. Other work kept the machine's load average at 60 to 110 on 32 cores, so these are single noisy runs. Nine in ten passages are in documents.
The load is the script's, through `/v1/bulk` of 0.2.0. These runs precede the two changes below.

| Shards | Passages | Readers | Load | Copy | Verify | Switch | Delete | Restart to writable |
|---|---|---|---|---|---|---|---|---|
| 4 | 1,000,000 | no | 43 s, 47 s | 17 s, 20 s | 1.9 s, 2.6 s | 0.10 s, 0.13 s | 16 s, 16 s | 38 s, 41 s |
| 4 | 1,000,000 | yes | 48 s | 21 s | 2.2 s | 0.10 s | 34 s | 69 s |
| 400 | 400,000 | no | 42 s | 19 s | 1.1 s | 0.9 s | 12 s | 38 s |
| 400 | 400,000 | yes | 43 s | 30 s | 3.4 s | 2.2 s | 11 s | 58 s |

Nothing was run at 400 shards of 5 million passages. All data flows between nodes, and the controller gets 160,000 sums, so we expect about the time of a load.
Half of the deleting stage's processor time is in the apply threads, nearly all of it in RocksDB. A node's directory had 214 MB before the million passages
moved, and 394 MB 100 s after, of which the new word index had 36 MB and write-ahead logs 48 MB. We have not explained the rest.

## What failed

Both with 300,000 passages, a development build and ten readers:

- **Copying as soon as the shards had primaries** starved the replicas' loading, which has a low priority: 273 of 423 searches were refused. Waiting for
  it made that 0 of 478.
- **Sending a round's 32 MiB at once** made every read wait for the destinations to apply it, for up to 9.6 s. With a window of 2 MiB, the longest search,
  get, count or list took 1.0 s, and the copy was no slower. A phrase count still takes 2 to 4 s, while the word index is being built.

## What it does not do

- A retry with an `Idempotency-Key` of an earlier release is a new request. Those request IDs hash the parsed lines, so recognizing one needs each release's
  parser, and a probe of all shards before every keyed write. Copying the records would acknowledge lines that never applied.
- Every document that 0.2.0 listed as unfinished is marked, even one that the failed write had not reached. Telling them apart needs the progress
  records of all shards, which expire.
- A mixture that a release before 0.2.0 left is moved as it is, because [nothing recorded it](bug-2-11-failed-amendment.md).

## A fork under 0.1.0

[Bug 66.1](bug-66-01-fork-under-the-first-release.md) stayed open because no comparison tells a forked replica of 0.1.0 from one that lags. The node now keeps a copy
of either. `tests/compatibility/test_released_fork.py` has a fork that the real binary made, whose write 0.2.0 deletes. The cost is disk space and a waiting
erasure on a node that lagged at the upgrade.

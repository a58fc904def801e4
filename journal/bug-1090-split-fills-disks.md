# Bug 1090: the copy of a split filled every disk

## Found by

An independent tester (a model).

## How it showed

A split was accepted 4 s into a load. The load stopped at the reserve of 254 MiB, but the copy went on to 0 MiB on all three nodes, and the shard answered 503. A started split cannot be cancelled.

## Cause

A split checked its size only at its start. Two other cases had the same mistake:

- A new replica checked the reserve while it received its snapshot, but not while it replayed the log, of which the primary keeps up to 4 GiB for it.
- A shard wrote to a full node if it could spare that node itself. Two such shards could fill two nodes, and end the majority of a third shard.

A model upgrade already pauses at twice the reserve, and a restore consists of ordinary writes.

## Fix

Only a voter's log may take a node's reserve, and only while no shard needs that node.

- The copy of a split pauses while one of its nodes is full. Its parent then moves to a node that has room, like that of a split which cannot start.
- A member that does not vote drops log entries while its disk is full. To the protocol that is a lost message, so the simulator already covers it.
- All shards on a full node refuse writes if any shard needs that node for its majority.
- For writes, the rest of a split's copy counts as used space.

A pause alone was rejected. The load and the copy would both stop at the reserve, and an erasure waits for the split, so only an operator could free space.
With the last rule the load stops earlier, the split ends, and its parent's space becomes free.

## Measurements

The tester's script no longer reaches the limit, because a load now slows down during a split (bug 212). So a variant splits 650,000 passages (360 MiB) on three ext4 disks of 2 GiB,
with a reserve of 127 MiB. Once the copy has started, a file takes all but the given space, and a load begins.

| Free, MiB | Build | Result |
|---|---|---|
| 300 | Before | All disks reached 0 MiB within 32 s, and gets had 503s. |
| 300 | After | The copy paused, and `status` said so. Gets and a delete succeeded. The least free space was 114 MiB. |
| 580 | After | Writes were refused from 429 MiB on, and gets succeeded throughout. The split ended after 84 s. The least free space was 161 MiB. |

In the last run, the estimate of the copy was about 30 MiB too low, of the 64 MiB between the two limits.

## Cost

A load beside a split that barely fits gets 429s until the split ends, and `load` gives up after 60 s of them. With two full nodes, more shards refuse writes than before.

## Tests

`test_copy_of_a_split_waits_for_disk_space`, `test_new_replica_replays_no_log_into_the_reserve`, `no_shard_writes_to_a_full_node_that_another_shard_needs`,
`writes_leave_the_space_that_a_started_split_needs` and `copy_pauses_for_one_full_node_and_moves_to_an_added_one`.

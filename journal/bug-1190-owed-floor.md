# Bug 1190: a change of the controller lost a floor that was still owed

## Found by

A review of the fault model (a model).

## How it showed

Shard 0 and one replica of shard 1 were cut off from the controller. That node was declared lost but kept running, and shard 1 acknowledged a delete. The controller restarted, and shard 0 returned.
A gateway that reached only that replica of shard 1 kept returning the deleted passage: in 19 of 25 searches, although shard 0 acknowledged a put beside each.

## Cause

An activation does not wait for its floor while shard 0 is down, if the evicted replica counts as stopped. Only the tenure's `FloorLedger` knew that the floor was still to be stored. A new tenure
requests unknown floors alone, and this one was known and too low.

## Fix

Such an activation records its epoch in the shard's configuration as the **owed floor**. Later activations keep it until they find it stored. Each tenure reads it from etcd, and requests it if shard 0 reports a lower
floor. That needs no report from the shard itself, whose other replicas may be down. The request makes no unknown floor known, so it need not have the last issued epoch.

| Option | Verdict |
|---|---|
| Each tenure raises every floor to the activated epoch | Rejected by reading. Admissions and moves leave floors behind on purpose, so most changes of the controller would write to shard 0. That activates its pending eviction, after which an idle shard 0 can no longer recover from any majority of its disks. |
| Raise the floor at every activation | Rejected for the same write, which every move would make. |
| A new field of `ShardRecord` | A restore of etcd would lose it, and it would work only after the finalization. |
| **An element of `ShardConfiguration.readers`** | Chosen. The members' views bring it back after a restore. It is not in sync, so 0.3.0 accepts and ignores it. |

The element has no name, and the epoch as its incarnation. With incarnation 0, 0.3.0 would take it for the reader that stands for a lost epoch, and not add that one.

## Cost

About ten bytes in a configuration. A controller of 0.3.0 records no owed floor, and drops one at its next activation of that shard.

## Tests

`test_next_controller_stores_the_floor_of_a_node_that_was_declared_lost` in `tests/cluster/test_floor_shard_outage.py` fails without the fix. Its schedule also passed once with nodes and gateways of 0.3.0, and with the
controller rolled back to 0.3.0 in between. The simulator scripts a tenure without reports of the shard, later activations with a restore of etcd, and a tenure that owes nothing. Random runs check that each owed floor is stored after healing.

With `--unfenced-scans --restore-etcd`, 2 of 5,500 seeds end with searches that keep their fences, and one of them, 5466, does so without this change too. In the other, 1474, a restore lost an epoch while the clock was set back, so that
the later epochs seem to have stayed below its floor. No answer is wrong. That was not fixed, or tried on real processes.

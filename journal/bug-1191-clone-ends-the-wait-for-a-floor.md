# Bug 1191: a clone of a running node ended the wait for its floor

## Found by

A review of the fault model (a model).

## How it showed

Shard 0 and one replica of shard 1 were cut off from the controller. A second process started under that node's name, on another machine and on a current clone of its disk. Shard 1 acknowledged a delete,
and a gateway that reached the first process still returned the passage. No operator had declared anything.

## Cause

While shard 0 is down, an activation does not wait for the floor if the evicted replica has stopped. A complete log with the stored birth time counted as proof of that. A clone of the block device has both.

## Fix

A restart ends the wait only if the new process has found the shutdown of the earlier one, or its end on the same kernel. Without that evidence, the shard waits for the floor as long as a majority of its replicas keeps serving.

Shard 0 needs no floor, so it never waits for another shard, and no restart can deadlock. The wait needs an operator only if shard 0 does.

| Option | Verdict |
|---|---|
| Always wait for the floor without that evidence | Rejected. After a power loss that shard 0 does not survive, no other shard would answer either. |
| Mark the earlier incarnation as replaced | Rejected. That mark also blocks epochs while shard 0 is healthy, so one reboot beside one dead node would need an operator. |
| Also record the doubt among the readers, in case the clone crashes | Built, and removed because no test missed it. After a crash, a replica already reports no evidence about the incarnation before. |
| **Wait unless the shard's reads depend on the activation** | Chosen |

## Cost

While shard 0 accepts no writes, the crash of a machine or a container stops the writes of its shards until shard 0 returns or the operator runs the `--lost` that `status` prints. Before, they resumed when the node had restarted.
The restarted replica does not serve meanwhile, so the shard's reads stop if a second replica goes silent. A restart after SIGTERM waits for nothing new. Nor does that of a process on the same machine, unless it crashes again before its activation.

## What stays open

A clone still ends the wait if the shard has no serving majority without it. Take shard 1 on nodes a, b and c, and two runs in which a and b reboot:

1. A majority of shard 0 loses power and stays down. So does c, whose volume then starts on another machine.
2. That majority of shard 0, c and a gateway are cut off from the others. A snapshot of c's volume starts on another machine.

The new process reads the same bytes in both, and the controller gets the same messages. In the first run, all replicas of shard 1 have restarted on their own disks. `guarantees.md` promises their recovery with only a controller and etcd, and a search
needs only a majority of the shard's own replicas. So the shard recovers in the second run too. The side that is cut off gets the same messages as in a healthy cluster, [and answers](unfenced-scans.md#one-outage-cannot-be-removed).

## Tests

In `tests/cluster/test_floor_shard_outage.py`, `test_clone_does_not_end_the_wait_for_the_floor` fails without the fix. `test_machines_that_crash_need_no_operator_unless_shard_0_stays_down` shows the ordinary restarts and the cost.
The simulator scripts a clone, its crash, a clone after a restore of etcd, and the restarts that end the wait. It also checks each activation of a random run for a cloned reader.

Its `restart_stops_a_replica_whose_admission_a_restore_has_lost` now gives the restarted process the evidence that a real one finds after a kill. The simulated kill leaves none, like the crash of a machine.

## The review

An independent tester (a model) saw no outdated answer in 97 outages of shard 0, and judged the changed test to keep its assertion and its mutant. Its neighbor `empty_replacement_does_not_stop_…` had become weaker,
because the new wait satisfies it. The tester's `empty_replacement_beside_a_restart_…` catches both of its mutants again. `check_removals.sh` now ignores a seed that also fails on the unchanged sources.

Two leads remain, for which no fix was tried, since they came too late for a change of the protocol. After a restore of etcd, a restart of the clone ends the wait, which the simulator shows as an expected failure.
And by reading, a split drops the floor that its parent owes.

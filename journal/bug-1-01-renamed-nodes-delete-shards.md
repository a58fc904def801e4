# Bug 1.1: renamed nodes deleted the only copies

## Found by

An independent tester of the operator's procedures (a model).

## How it showed

Three nodes restarted once with intact directories and other names. Each deleted its replicas within 100 ms, and all passages were gone.
Two groups of nodes with swapped directories did the same.

## Cause

A replica was deleted whenever the configuration did not name the process. Nothing showed that another copy existed.

## Fix

A replica is deleted only after other nodes have activated an epoch later than its last log entry, and only if its log is not forked. If a
node outside the configuration reports a log of the current epoch, the planner issues one more epoch, whose activation is that proof.
`status` names the nodes that hold a blocked shard under another name.

Refusing to start under another name was rejected. A directory that was copied from another node is promised to work, and the check would
leave the unproven deletion in place.

## Cost

A cancelled move can take one more epoch.

## Tests

`tests/cluster/test_node_names.py` has both triggers. The simulator's random runs have the fault `rename_all_nodes`.

# Bug 1121: status did not name the full disk of a failed node

## Found by

An independent tester (a model).

## How it showed

A node that its shards could spare filled its disk during a load, and then could not open its database. An erasure waited for it, and `status` showed it as unreachable, without a `shortage` line.

## Cause

The controller listed only the shortages of nodes that were reporting. Such a node reports only for a moment after each restart.

## Fix

A full disk is listed by the node's last report, until a later one shows room or the node is removed. The controller's decisions still use only current reports.

## Cost

None. A new controller knows of the disk only after the node's next restart.

## Tests

`test_status_names_the_full_disk_of_a_dead_node`

# Bug 710: a rehearsal finalized the original, and erasures wait for a damaged database

A gateway that starts without its identity provider is a third part of this bug, and has its own file.

## Found by

The authors (models), who recorded both as limits.

## How it showed

A copy of the cluster finalized its upgrade, and could reach a process of the original. That process stored the new cluster version, and the original could no longer roll back.

After a node has replaced a damaged database, erasures wait until an operator deletes it.

## Cause

Each frame raises its receiver's version. The copy sends frames to the original's address of each member that it does not run itself, and a finalization accepted such a member's record from etcd.

## Fix

A finalization needs a report from each member to the active controller. In a copy, every member then has an address of the copy. This also stops a member that was rolled back while no controller
ran from being excluded. Raising the version only from the view was rejected [earlier](rolling-upgrades.md#how-a-process-learns-of-a-finalization), and a new cluster ID for the copy needs an operator's step.

**The wait for a damaged database has no fix within the guarantees.** After an erasure no file of a node may have an erased text, and a node never deletes a damaged database. The database has such texts, so the erasure
can only wait. Nor can the node prove that deleting it loses nothing: without its manifest it cannot tell which writes it had, and if the other disks were rolled back it has the only copy.
Release 0.2.0 kept a second record for that proof, and [42 bugs](damaged-databases.md) were in that area.

## Cost

A process that has been stopped since before the active controller took over must be started or removed before a finalization, even if it last ran the new release.

## Tests

A copy on other ports ran all processes but one node. Before the fix, its finalization gave every process of the original version 2. Now it was refused, and succeeded once that node had started in the copy, while the original kept version 1.

`test_member_that_only_etcd_knows_prevents_finalization`. `test_erasure_ends_after_a_damaged_database_is_replaced` is still expected to fail.

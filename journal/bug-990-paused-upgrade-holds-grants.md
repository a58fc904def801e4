# Bug 990: a paused model upgrade kept all repair grants

## Found by

An independent tester (a model).

## How it showed

The upgrade paused on one of three nodes, whose replicas then drifted in both spaces. No replica that drifted later was repaired until that node had room again.

## Cause

The pause of [bug 203](bug-203-upgrade-without-room.md) skips the repair of the target space, but the replica still asks for a grant. The controller never took one from a running repair.

## Fix

The controller ranks a replica last if its active space is verified and its node lacks the room for the upgrade, so it holds only a grant that no other replica needs.
The controller already has both facts, so no message changes.

## Cost

During an upgrade, the grants are chosen again at each tick while some replica asks for one. I did not time that.

## Tests

`RepairGrantsTest.paused_upgrade_yields_its_grants_until_it_resumes`.

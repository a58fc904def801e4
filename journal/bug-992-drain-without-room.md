# Bug 992: a drain that could not fit was accepted, and waited without a reason

## Found by

An independent tester (a model).

## How it showed

With four nodes and three replicas, the only node that could take some shard lacked room. `nodes drain --wait` stayed at 67%, and printed no reason.

## Cause

The check summed the room of all other nodes, including those that already had the shard. The drain's `blocked_reason` did not consider room.

## Fix

The check also groups the node's replicas by their possible destinations, and refuses the drain if a group does not fit on those together. A drain whose replica fits on no running
destination has a `blocked_reason` with the missing amount.

## Cost

The check is a necessary condition, and solves no packing problem. So a tight drain can still be accepted, and then reports why it waits.

## Tests

`NodeCapacityTest.refuses_drain_whose_only_destination_lacks_room` and `drain_that_runs_out_of_room_has_a_blocked_reason`.

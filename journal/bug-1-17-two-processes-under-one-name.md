# Bug 1.17: a replacement and its paused predecessor formed two majorities

## Found by

It was a documented exception. An independent tester of the operator's procedures (a model) reproduced it.

## How it showed

Two nodes were paused, and one of them was replaced under its name with an empty directory. The replacement and the third node
acknowledged writes. The paused pair resumed, and gave full answers without them.

## Cause

The planner took any new incarnation as proof that the previous one had stopped. That holds only if both use one data directory.

## Fix

A process that reports without the log of the activated epoch marks its predecessor as replaced, until the next activation. No epoch is
issued while replaced, unreachable and excluded incarnations could form a read quorum. `status` gives the `--lost` command for the
replaced node.

Trusting a replacement at the same address was rejected, because a new virtual machine or pod can inherit the address of a paused one.

## Cost

With one node down and another on an empty or outdated disk, a shard waits for the first node or for `--lost`. Before, it continued by
itself.

## What stays open

A replacement on a current copy of the directory reports exactly what a restart reports. Waiting in that case would make every restart
beside a dead machine need an operator.

## Tests

`test_replacement_of_a_paused_node_forms_no_second_majority` in `tests/cluster/test_node_names.py`, whose copied variant is an expected
failure. The simulator checks each activation for a surviving read quorum.

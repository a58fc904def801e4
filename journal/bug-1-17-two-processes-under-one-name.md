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

The first fix compared only epochs. An independent tester of these fixes (a model) replaced a node by a copy that ended in the current epoch
and lacked 20 passages, and got two majorities again (bug 12.2). The simulator had missed it, because its check exempted every disk that
was not empty. A log that ends before the committed entry marks its predecessor too, and the simulator checks a minority of outdated disks.

## Cost

With one node down and another on an empty or outdated disk, a shard waits for the first node or for `--lost`. Before, it continued by
itself. Two outdated disks beside a third node that kept running also need `--lost`.

## What stays open

A replacement on a current copy of the directory reports exactly what a restart reports. Waiting in that case would make every restart
beside a dead machine need an operator.

If every in-sync node has restarted, outdated logs of the activated epoch count as rolled-back disks. Otherwise two old disks would need an
operator even after the intact third has returned. So two replacements on outdated copies, together with a restart of the third node, are
not noticed.

## Tests

`test_replacement_of_a_paused_node_forms_no_second_majority` in `tests/cluster/test_node_names.py`, whose variant with a current copy is an expected
failure. The simulator checks each activation for a surviving read quorum.

`test_majority_replaced_by_outdated_copies_gives_no_outdated_answer`, in the same file, is the expected failure for outdated copies.
One replaced node is paused, and the other is only partitioned. With both paused, the replacements acknowledged a delete too, but the resumed
pair gave no outdated answer within 20 s: a majority that was paused as a whole waits for a controller or for the other in-sync replicas.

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

The second fix left two cases. A current copy was taken for a restart. Outdated copies of a majority were taken for rolled-back disks once
every in-sync node had restarted, so that two old disks recovered from the intact third without an operator. No promise requires either, so the
third fix looks for evidence. With the first entry of its current epoch, a replica stores its incarnation, its process and the birth time of
the database's [files](bug-32-01-files-restored-in-place.md). The next process learns from that row:

| Observation | Conclusion |
|---|---|
| That process has [recorded its shutdown](bug-32-03-shutdown-on-a-full-disk.md). | The predecessor has stopped, and the directory has all its writes, wherever it was copied. |
| The boot and the PID namespace are the same, and the process is gone. | The predecessor has stopped. |
| That process still runs, or the files have other birth times. | This is a copy. |

A copy or an outdated log marks its predecessor as replaced, unless the row shows that exactly that incarnation has stopped. The row changes
only after the controller has issued an epoch, which stores the mark, so a second restart of the copy does not erase the evidence.

The simulator's new fault found a gap in the second fix too: a replacement's first report, before it had a configuration, was ignored as a delayed
one but still counted as proof of a restart. A report whose log reaches the activated epoch is no longer ignored.

An inode number was rejected in place of the birth time. Some file systems assign new ones at each mount, and every reboot of a cluster would
then need an operator. A file system without birth times detects no copy by that means.

## Cost

With one node down and another on an empty or outdated disk, a shard waits for the first node or for `--lost`. Before, it continued by
itself. The same holds for a copy of a running or crashed node on another machine. A majority of such copies, or of outdated disks after a
reboot, needs `--lost` even when the remaining node has reported. Each start of a replica writes one more row.

## What stays open

A current clone of a node's block device on another machine is not noticed, and no fix keeps the promises. Take three nodes and two runs:

1. The machine of node-2 dies. The machine of node-1 loses power, and its volume is attached to another machine, where node-1 starts.
2. Node-1 and node-2 are cut off from the others. A snapshot of node-1's volume is attached to another machine, where a second node-1 starts.

The new process reads the same bytes, birth times included, under a new boot ID in both. Node-0 and the controller receive the same messages.
The first run has two crashes and no lost disk on node-1, so the shard must take writes again without an operator (K8, G16). It therefore
does so in the second. There, the first node-1 and node-2 receive the same messages as in a third run in which node-0 and the controllers
have died, where they must answer searches (G15, G17). So they answer without the new writes. Only fencing of the machine or the volume could
tell the runs apart. The frozen promises except this case (X5).

## Tests

`test_replacement_of_a_paused_node_forms_no_second_majority` and `test_majority_replaced_by_outdated_copies_gives_no_outdated_answer` in
`tests/cluster/test_node_names.py`. The variant of the first with a current clone on another machine is the expected failure.
`test_majority_that_is_copied_to_other_machines_needs_an_operator_only_after_a_crash` in `tests/cluster/test_lost_disks.py` shows the cost.
The simulator starts nodes on each kind of copy, and checks each activation for a surviving read quorum.

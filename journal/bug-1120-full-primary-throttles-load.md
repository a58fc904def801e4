# Bug 1120: one full primary made a load crawl

## Found by

An independent tester (a model), before the [limit on a load's rate](bug-993-load-uses-up-reserve.md) was released.

## How it showed

One of three nodes had no available disk space, and kept running on the blocks that ext4 reserves for root. As a primary it took about 500 passages a second, and `load` failed after 90 s. As a secondary it slowed nothing down.

## Cause

A primary admitted a 32nd of its free disk space or memory a second, which at zero left one write a second. That limit only gives the controller time to notice a full node. After that the node's shards either refuse writes, or can spare it.

## Fix

The rate falls no further than to that of a node which has just become full: a 32nd of its disk's reserve, or of half its reserve of memory. That is 16 MiB a second from a disk of 8 GiB, and 2 MiB on one of 1 GiB.

Lifting the limit on a full node would let a load run at full speed until the controller's refusal arrives.

## Cost

Without an active controller, a load uses up the reserve at that constant rate.

## Tests

`test_full_primary_takes_a_load_while_its_peers_have_room`, with a mocked `statvfs`. The tester's script, which mounts an ext4, was not repeated.

# Bug 1.8: a node that had forgotten a shard confirmed a restored configuration

## Found by

An independent tester of the operator's procedures (a model).

## How it showed

After a restore of etcd, a node with a new disk and a node that had stopped at the time of the snapshot formed a majority. Full answers
lacked 30 acknowledged passages, and had 20 deleted ones.

## Cause

A controller trusts an inherited configuration once a majority of its voters reports no newer one. A node with a new disk created an empty
replica for the old configuration, and its report counted.

## Fix

Only a replica with a log counts toward that majority. A node that is declared lost does not count either. Without the majority, every
voter must report or be declared lost.

That alone fails if two former voters have new disks and the third is outdated. So every process also stores the last activation of every
shard in its `view` file, and no shard restarts from a log that ends before it.

Requiring a majority of logs even when all voters have reported was rejected. A crash during a snapshot, together with one lost disk,
would then need an operator.

## Cost

With a new controller, one empty disk and one node down, a shard waits for that node or for `--lost`. Each activation makes every process
rewrite its `view` file in the background.

## What stays open

An old copy of a disk, restored together with etcd, looks like a current one. That is the open part of [bug
1.18](bug-1-18-outdated-majority.md).

## Tests

`tests/operations/test_etcd_restore.py`, and `tests/simulator/etcd_restore_test.cpp`. `simulate --restore-etcd` also replaces disks,
together with their `view` files.

# Bug 1020: a load filled a small disk beyond its reserve

## Found by

An independent tester (a model).

## How it showed

Three nodes had disks of 320 MiB, and so reserves of 20 MiB. A bulk load beside a split left all three restarting on full disks, and a delete by filter got a 503. Without a split, one node stayed so in one of two runs,
and an erasure waited for it. In a repetition, the delete's flushes and compactions failed for lack of space, and so did those after the next restarts.

## Cause

The reserve was a sixteenth of the disk. Flushes, compactions, packs and the word index continue after the last accepted write, and their sizes do not shrink with the disk. They took up to 54 MiB in the runs below.

## Fix

The reserve is at least 64 MiB, but at most a quarter of the disk. Nothing changes from 1 GiB.

The tester's script loads until writes are refused, deletes three quarters of the passages and erases them. The free space was read every 10 ms. Each row is one run, and none had a restart or a 503.

| Disk, MiB | Beside the load | Reserve, MiB | Least free space in the load, MiB | In the delete and the erasure |
|---|---|---|---|---|
| 160 | A node is killed afterwards | 40 | 22 | 17 |
| 300 | A split | 64 | 10 | 19 |
| 320 | A split | 64 | 24 | 34 |
| 1,024, unchanged | Nothing | 64 | 40 | 29 |

I did not build a limit on RocksDB's compactions. Its `SstFileManager` judges one by the size of its input, so it would also refuse those that free space, and level 0 would grow until deletes stall.

## Cost

A disk of 320 MiB holds about a seventh fewer passages. A rebuild, a split or a model upgrade there has to leave 128 MiB free instead of 40, and a change by filter always takes its slow rate.

## Tests

`tests/unit/common/disk_reserve_test.cpp`. The overrun itself depends on when the compactions run, so only the script shows it.

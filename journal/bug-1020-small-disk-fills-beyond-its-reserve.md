# Bug 1020: a load fills a small disk beyond its reserve

This bug is open.

## Found by

An independent tester (a model).

## How it showed

Three nodes had disks of 320 MiB, and so reserves of 20 MiB. A bulk load beside a split left all three restarting on full disks, and a delete by filter got a 503. Without a split, one node stayed so in one of two runs,
and an erasure waited for it. On disks of 900 MiB, of which other data took 540, the load stopped in time, and the deletes, the erasure and the split ended.

## Cause

Not confirmed. The free space changed by up to 50 MiB between two samples, which is more than the reserve, and reopening the database needs up to 200 MiB. The reserve is a sixteenth of the disk, so it covers that only from 3.2 GiB.

## Fix

None was tried. A minimum for the reserve would also raise the free space that a rebuild, a split and a model upgrade require on every small disk.

## Cost

None yet.

## Tests

None. It depends on when the compactions run.

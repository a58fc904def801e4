# Bug 1030: a node with under 512 MiB free stored no word index

## Found by

An independent tester (a model).

## How it showed

A load of 600,000 passages succeeded on a disk of 4 GiB, and left 352 MiB. `status` showed no shortage, but each search for a rare phrase got a 429 until the disk had more space.

## Cause

The word index needed a fixed 512 MiB of free space. Writes continue down to the reserve, which is at most that, so the last passages of a load never got their segments.

## Fix

A node stores a segment if half of its reserve stays free. The index can thus cover what the node has accepted, and the other half remains for deletes and a restart.

Keeping such segments in memory was rejected, because an upgrade builds the whole index again.

## Cost

The word index can take half of the reserve. Beyond that, a segment is still dropped, and `status` then shows the full disk.

## Tests

`test_index_is_stored_on_a_disk_that_has_only_its_reserve`.

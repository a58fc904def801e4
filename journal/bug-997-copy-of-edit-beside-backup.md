# Bug 997: a copy of an edited file missed its later wall beside a backup

## Found by

An independent tester (a model).

## How it showed

Between two syncs, a file with a later wall was backed up, edited and copied. The sync refused the file, but stored the copy outside the wall.

## Cause

The fix of [bug 932](bug-932-copy-of-edited-file.md) skipped a file whose document had moved, here to the backup.

## Fix

The wall also covers the bytes of such a file if it has most of the stored text.

## Cost

If that file is another contract from the same template, its copy gets the wall too. A copy of a file that was mostly rewritten is [refused](bug-946-replaced-file.md).

## Tests

`test_copy_of_the_new_bytes_gets_the_later_wall_beside_a_backup`.

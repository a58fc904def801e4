# Bug 118: one read error of a new pack discarded the database

## Found by

An independent tester (a model).

## How it showed

One `pread` of a newly written pack failed. The node moved its intact database to `database.corrupt`.

## Cause

`publish_pack` reported every unreadable pack as corruption.

## Fix

It opens the pack once more after a read error. A second read error makes the node reopen its database, and discard nothing.

A node also retried for ever if `CURRENT` or `IDENTITY` was unreadable, because only the read errors of tables counted toward a replacement. These now count too, but only while the disk still
reads a manifest that has been evicted from the page cache. A fault of the whole disk thus discards nothing. Writing `CURRENT` again was rejected: only that file tells which manifest is the right one.

## Cost

None.

## Tests

`tests/storage/test_pack_read_error.py` and `test_unreadable_header_files.py`.

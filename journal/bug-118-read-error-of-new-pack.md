# Bug 118: one read error of a new pack discarded the database

## Found by

An independent tester (a model).

## How it showed

One `pread` of a newly written pack failed. The node moved its intact database to `database.corrupt`.

## Cause

`publish_pack` reported every unreadable pack as corruption.

## Fix

It opens the pack once more after a read error. A second read error makes the node reopen its database, and discard nothing.

An unreadable `CURRENT` or `IDENTITY` file is still never replaced. Counting its read errors like those of a table would be wrong: a fault of the whole disk can fail those reads first, and must not discard the database.

## Cost

None.

## Tests

`tests/storage/test_pack_read_error.py`.

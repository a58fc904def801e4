# Storing vectors of any size

**Problem.** A vector file had one slot of 140 bytes for each version. A format 3 vector holds its passage's terms, so its size varies. The old
file also had a leak: a slow backfill could write a vector after the purge had cleared its slot, and no erasure looked there again.

## Layout

Only the last option was built, so the numbers of the others are estimates, not measurements.

| Option | Verdict |
|---|---|
| Store no vector, and embed the texts at each start | Saves over 100 bytes a passage. But a restart would take some 35 more core-seconds a shard, and repair by copy and the scrub would each need a second mode. |
| Fixed slots, without the vectors that do not fit | A missing vector would no longer mean damage, and long passages could never be copied. |
| A sparse region for each group of versions | The apparent size would be many times the real one, which breaks tools that copy or read the file. |
| A file for each 1,024 versions | Every purged vector would rewrite and sync about 150 kB. |
| **An appended data file, and a slot file of 12 bytes a version** | Chosen. Formats 1 and 2 still take 140 bytes. |

A replaced vector is cleared and appended again. Overwriting it in place would let a damaged slot and its neighbor overwrite each other at every
scrub. The price shows in a repair, where writing the file takes a tenth of the time ([repair-method.md](repair-method.md#format-3)).

A crash can leave data without a slot, which no erasure could find. Each start therefore reads all slots and clears the gaps between their
records. That cost was not timed by itself. The slots are read 8,192 at a time, and nearby gaps are cleared with one read.

## Freeing replaced records

A repair made about six system calls for each run of consecutive versions. Real drift spares some vectors, 7% with the `weights` fault, so its
runs have about 14. A batch now takes one read and one write of the slots, and one of the data that it replaces, whatever its gaps.

| Option for the replaced records | Result |
|---|---|
| Overwrite each run with zeros, and punch a hole for its whole blocks | 7% of a repair's processor time |
| Punch one hole for each batch of 1,024, without overwriting | Cheap in processor time. But ext4 with `discard` waits for the device in each call, with the file locked. Injecting 5 million vectors took 9, 15 and 62 s in three runs. |
| Keep the old records, and free them later | Not built. An erasure would have to find the earlier records of a version. |
| **Overwrite each batch at once, and free the zeros in ranges of 8 MiB** | Chosen. Only appended bytes start a writeback, so most of the zeros never reach the disk. |

Ranges that stay smaller are freed at the next start. A block that still holds one intact vector is never freed, so a repair of most, but not all,
vectors leaves the file nearly twice as large. [Bug 999](bug-999-partial-repair-fills-the-disk.md) has the fix.

## Late writes

The file keeps one bit for each version that it has erased, and skips writes to those. No view is older than the file object, so the bits need
no storage. Looking up each vector's record before the write would have cost a read for every row of a load. The migration from version 1 copies
only live vectors, which removes what earlier releases had left.

## Sixteen vectors in a record

A vector took 147 bytes of disk: 117 of terms, 17 for the cell and the coordinates, of which 8 are nearly always zero, and 12 for its slot.

| Option | Saves | Verdict |
|---|---|---|
| Omit the zero coordinates | 8 | Built |
| A slot of 8 bytes, with a checksum of 16 bits | 4 | After a power loss, a torn vector would now and then pass, and count as drift. |
| One slot for 16 versions, and a header of 2 bytes for each | 9 | Built |
| A better code for the terms | 6, by [an earlier estimate](text-compression.md#room-for-format-3s-vectors) | Each start would have to encode them again for their digest. |
| Omit the words that a pair implies | Perhaps 25 | The same, and a learned table that erasure must cover |

Together they gave 129.4 bytes on the mixed corpus, and 120.6 instead of 137.9 on real contracts. Damage now costs 16 vectors, which are recomputed. Appending a changed record
would make single puts leave mostly zeros, so the file's last record grows in place. A purge also rewrites in place, so that it needs no free space. Both happen only after the checksum has
confirmed the slot, which answers the objection above.

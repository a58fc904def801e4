# Who deletes a damaged database

## Problem

A damaged database may hold the only copy of an acknowledged write, and it also holds texts that an erasure has to remove. Release 0.2.0 decided
between the two by itself. That took a second copy of each log position (`published`, one more write and sync for each commit), four marker files, rules
for the directories of earlier releases, and a deletion that followed symbolic links. 42 of 421 bugs were in this area.

## Options

| Option | Verdict |
|---|---|
| Keep deciding | Each further crash point or kind of link was a new bug. |
| Always replace the database at once, and copy what can be read | The least code. But copies count as old disks, so three nodes with one damaged table each would need an operator, and all their shards would be out during the copy. Not built. |
| Never delete a damaged replica from a running database | Those three nodes would wait for each other forever. Not built. |
| **Never delete a damaged database, and hard-link it before a replica is deleted from it** | Chosen. The cluster recovers by itself in the same cases as before. |
| A subcommand that deletes it | It would again have to decide what belongs to the database behind a link. The erasure prints `rm -r` and names the link targets instead. |

## Cost

Erasures wait after every rebuild until an operator has run the command, and `DriftlessErasureOverdue` fires after a day. The old tables and vectors take
disk space until then; the packs of intact shards are shared. With `texts` linked to another file system there is no checkpoint, so a damaged replica stays
closed until its node's whole database can be replaced.

The handover of packs stays, because it repairs texts and decides nothing about deletion. So does the copy of a replica that 0.1.0 wrote last.

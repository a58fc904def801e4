# What the node assumes about RocksDB, and what it does on a storage failure

Checked against the headers of Debian's RocksDB 7.8.3, its source, and the upstream threads named below.

| Assumption | Finding | Consequence |
|---|---|---|
| An unsynced write survives a crash of the process | Holds: `WriteOptions::sync` compares it with `write()`. | Applies are not synced. |
| `Write` and then `SyncWAL` is durable | Holds unless writes use mmap. Unlike a synced write, the data is visible before the sync. | Only the log's confirmation waits for it. |
| Column families recover to one point | Holds while every write uses the write-ahead log (`atomic_flush`). | No write disables it. |
| Point-in-time recovery yields a prefix | **Not quite.** If an older log file ends exactly at a record boundary, the next is replayed after the gap (facebook/rocksdb#7701). A lost unsynced tail ends like that. | `OnMemTableSealed` syncs the old file before the new one gets a record, and closed files are tracked in the manifest. No test produces this gap. |
| Damage in the live log file is reported | **No.** It cannot be told from an unsynced tail, and recovery stops there silently (#6963). | That equals an older disk, which replication tolerates on a minority. The stricter recovery modes could refuse every replica after one power loss. |
| A full disk is an error status | **No.** Debian's build has assertions, and aborts when a file is used again after an error. | See below. |
| Corruption means that this disk is bad | **No.** A full disk has caused a false "SST file is ahead of WALs" (#7784), and equal disks fill up together. | See below. |
| A missing file is reported as corruption | Not always: it can be an I/O error with `PathNotFound`. | Both count as corruption. |
| RocksDB resumes by itself after an error | By default, yes. | Off: after a failed fsync only a reopen shows what the disk holds. |
| Range deletions are cheap | They free space only at a compaction. | A removed replica's packs go at once, and its rows later. |

## Full disk

The black-box fault test killed a node for good by starting it on a full disk: `Assertion sync_without_flush_called_
failed`.

| Option | Result |
|---|---|
| Replace RocksDB's info log, the first suspect | Kept, but a new test with `RLIMIT_FSIZE` aborted in `SyncWAL` after a failed append. |
| Never call `SyncWAL` after an error | The check races with other writers, and flushes sync the log themselves. Not built. |
| Refuse writes below some free space | Another process can fill the disk at any time. Not built. |
| A file system wrapper that stops at the first failure | Chosen. |

The wrapper reports the failure, drops all later writes without telling RocksDB, and refuses to create, rename or delete
files. The disk then looks as after a crash, which is the case that recovery is built and tested for. The storage layer
checks the wrapper after every call, so nothing is confirmed. The same fault run then passed with 29 full disks and no
violation.

## Recovery in place

One failure takes all replicas of the node out, because they share the database. Reopening only the storage would have
needed every thread that holds a store to let go of it. Instead the node destroys and rebuilds all its parts, by the code
that start-up and shutdown already use.

## Corruption

The first version moved a corrupt database aside at once if the cluster had more than one replica. With a false report on
all replicas, that discards every copy. Now a node waits until each of its shards has an activated epoch whose in-sync set
excludes it, which proves that a majority has all acknowledged writes. Otherwise it reopens the database. The price: a
corrupt node does not help to restore a majority while a second node is down, until an operator moves its database away.

## Memory

A heap profile of a node with 5 million passages, after the load:

| Holder | MiB | Grows with the passages |
|---|---|---|
| Memtables | 79 | No: at most 128 |
| Model | 34 | No |
| Pack directories | 24 | Yes |
| RocksDB's filter and index blocks, which stay outside the block cache | 11 | Yes |

So storage takes about 7 bytes a passage. Moving the filters into the cache was not tried: it could save two of those, and
every put reads them. The heap had 264 MiB in use and 375 MiB resident, because jemalloc purges an arena only when a thread
uses it. With its background thread the node went from 1,575 to 1,467 MiB, in one run each.

## One damaged pack blocked other shards

The audit flipped a bit in a pack's directory, and then killed every process while two other shards had only two replicas in
sync. The node kept its database for the sake of those shards, failed on the pack at every start, and so never stayed up for
their activation.

A kept database is now checked shard by shard, and only the replicas that cannot be opened stay closed. On the blocked disks
the cluster was healthy after 7.4 s. Opening such a replica with an unreadable pack, for the scrub to refill, was not built:
reads of that pack would fail the node before the scrub had finished. So a shard that needs the damaged replica itself still
waits for an operator.

## Choosing the table that a test damages

`test_node_with_damaged_file_is_rebuilt` damages a killed node's largest table, and failed 4 of 80 runs. A kill can leave a
table that the manifest does not name, and RocksDB rightly ignores damage to it. Stopping the node with SIGTERM made the test
pass, but no longer covered a crash. The test now kills the node, and takes the largest table that `ldb manifest_dump`
lists. It passed 112 of 112 runs, in 8 of which the largest file was an unused one.

## A damaged file must not destroy the others

Without `CURRENT`, `create_if_missing` made a new database, and RocksDB deleted every table as obsolete. A truncated manifest or
write-ahead log did the same on a smaller scale: RocksDB took it for a power loss, and the node then deleted the packs that the
older state did not name. With one replica that lost acknowledged writes silently.

| Option | Verdict |
|---|---|
| `kAbsoluteConsistency` | Refuses the torn tail of a real power loss, and accepts a deleted log. |
| Record the last synced sequence number, and open read-only first | Replays the log twice, and misses a manifest that lost a flush. Not built. |
| Hard-link all files before each open | Keeps the bytes, but still serves the older state. Not built. |
| A marker with the size and hash of each append-only file's synced prefix | Chosen. It costs one unsynced 24-byte write per sync, and is checked before RocksDB runs. |

A database is now created only in a directory without tables, logs or packs. Twelve kinds of file were deleted, emptied and
bit-flipped, and four directories deleted, on one and on three replicas. The node either served all passages, or did once the file
was put back. The price: a replica whose log lost synced bytes used to count as an old disk, and now counts as corrupt.

## Orphan tables on a full disk

Each failed recovery left the tables that it had flushed, and RocksDB deletes those only after a successful one. So retries used up
whatever was freed. After a failed open, the node now reads the manifest through a read-only open and deletes the other tables. On a
full tmpfs with 20 MiB freed every 10 s, it recovered after the second step.

Bulk mode broke that again: the node recovered, filled the disk while it applied its log, and then could not reopen. Below 512 MiB of
free space it now flushes whenever the unflushed writes reach an eighth of that space, and keeps text blocks compressed. Three runs
recovered after the first step of 10 or 20 MiB.

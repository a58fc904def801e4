# Erasing deleted passages from every file

Deleted text was still on every idle node after 38 minutes and a restart. It stayed in the untrimmed log, the write-ahead log, tables
that no compaction reached, packs, a drained node's tables and `database.corrupt`. IDs also stayed in the manifest, as the first and
last keys of deleted tables.

| Who tracks an erasure | Verdict |
|---|---|
| A log record in each shard | Misses drained nodes and set-aside databases, and the files belong to the node. Not built. |
| The controller, in etcd | A new stored state, for a job that is idempotent. Not built. |
| Each node, by a request ID in memory | Chosen. Any pass that starts after the call erases enough, so a restarted node starts again, and any gateway can report. |

A pass fences each replica, trims its log, awaits the purge, rewrites the affected packs, awaits older snapshots, compacts each column
family that has a tombstone, and checks that the old files are gone. A replica that arrives or leaves meanwhile voids the result. The
gateway asks twice, since a finished node could just have received a snapshot from an unfinished one.

RocksDB cannot replace its manifest on request, so now every change writes a new one. Hashing the IDs in the keys would have avoided
that, but a hash still confirms a guessed ID. [text-compression.md](text-compression.md) covers the dictionaries.

The first run at full size never ended: a restart had left an empty log file, which RocksDB finds only every six hours. The pass now
forces that scan.

With 5 million passages on four Zen 5 cores, 7,411 scattered replacements, a day's writes, touch every pack. At 1,000 mixed
searches/s the erasure took 90 s in one run, of which up to 20 s wait for the purge. The search p99 rose from 21 to 45 ms, within the
background budget's target, and every answer was full.

# Damage to one file stopped nodes and shards

**Found by** an independent tester of the storage layer (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A bit in a table's footer on each of two nodes stopped two shards, although each had two intact replicas. | RocksDB opens all tables or none. | A node that knows of the damage opens the database without `paranoid_checks`, so only the reads of that table fail. |
| One unreadable sector in a table kept a node out for good. | `EIO` was retried without end, like a full disk. | Five consecutive failures to read a table count as corruption. |
| The same happened for a vector file. | The same. | The node deletes the vector files after a read error, and restores the vectors. |
| A damaged text row on each of three nodes restarted them all in step, without end. An existing test showed this in some runs. | The search for a node's damaged shards read no text rows, so those shards opened and failed again. | It reads them. |
| A rebuild filled a disk that was 60% full. | Every shard was copied beside `database.corrupt/`. | After each complete copy, the old vectors are deleted and the old packs become hard links to the new ones. |

A first version counted every read error of RocksDB as a bad sector. A fault of the whole disk for some seconds would then have replaced an
intact database, so only errors in tables count, which RocksDB reaches after it has read its other files.

**Cost.** A transient read error in a vector file costs the restoration of that replica's vectors. A rebuild still needs space for a second
copy of the tables, of the damaged shards and of one more shard. A damaged table that holds rows of several shards still affects them all.

**Tests.** `tests/storage/test_local_damage.py`, and `test_cluster_recovers_from_a_damaged_table_on_every_node`.

# A damaged text is repaired by itself

## Problem

Three flipped bits, one on each node of a three-node cluster and each in another shard, stopped every search and write for good, although
each shard had two intact replicas. A read of a damaged text counted as a failure of the whole database. The first node quarantined its
database and asked for snapshots. Each snapshot read its source's damaged text, which took the source out of service as well. Only the
scrub repaired single texts, and it needs an hour for 5 million.

## Options

- **Repair inside the failing read**, by a blocking fetch from a peer. Storage would depend on RPC, and a search would wait for a pack
  rewrite although the gateway can ask another replica at once. Rejected.
- **Fail the snapshot until its source has repaired itself.** One text without an intact copy would then keep a shard from ever
  regaining a replica. Rejected.
- **Chosen: a pack records its damaged versions, and one background task repairs them.** Every reader gets `kUnavailable`, which all
  callers already treat as "ask another replica" or "try again". A snapshot sends a damaged text as an empty block, which the receiver
  stores as damaged and repairs from any replica. A pack whose directory, dictionary or file is lost opens as 8,192 damaged texts, so
  it needs no mechanism of its own. The repair uses the batched fetch of listings, which replaced a call for each text.

A pack is not rewritten unless some peer has supplied a text, or none of its damaged texts is live: with one replica, the file may be
all that is left.

## Wrong guess

The first test took the first "replaced" line in the log for a finished repair. A peer that is still opening its shard supplies only
the later texts of a pack, so a repair can take several passes. The line now has both counts.

## Damage in RocksDB's tables

The newest texts and all records are in tables, which cannot be repaired in place: a compaction fails on a damaged block even after its
rows are deleted. So the database is still quarantined, but the same chain reaction had to go. The node now copies every shard that it
can still read from the quarantined database, through the snapshot code, and asks its peers only for the damaged shard. Their damage in
other shards is then not read while this node is empty.

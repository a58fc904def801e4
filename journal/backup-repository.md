# Incremental backups by the nodes

## Problem

One client received a whole backup. For two billion passages that would take 17 hours, and the restore 20. Each backup was full. Two requirements pull
against each other: after 0.15% of the documents change at random, a backup may upload 2% of a full one, and a new backup may hold no erased text. Nodes
erase every 12 hours by themselves, so in practice a nightly backup may hold no deleted or replaced text at all.

## Format

| Option | Verdict |
|---|---|
| A node's packs, named by their hash | Each pack has thousands of documents, so every one changes every night. It also ties repositories to the node's formats and to the shard count. Not built. |
| Chunks by version range, with lists of deleted versions | The smallest uploads, but the new backup still holds the deleted texts. Not built. |
| One object for about ten documents | Meets both, with millions of objects, or 200 million for plain passages. Not built. |
| Small blocks in large packs, which a prune rewrites | The prune then uploads everything every night. Not built. |
| Small blocks in large packs, each encrypted under its own key | Chosen. A backup drops a block by not storing its key, and no pack is rewritten. |

A list of keys would cost 16 bytes for each block in every backup, about 1% for plain passages. A tree of derived keys costs only where blocks are dropped.
A block has at most six documents, so a backup uploads at most about six times the changed share. It never divides a document, which makes `--only-missing` local to one pack.

Reuse compares a fingerprint of the records, and not only their count in a range of versions, because a recovery from lost disks assigns versions again.
That reads all records of a shard, but no text.

## Coordination

A job in one gateway's memory would die with it, and could not be polled through a load balancer. A coordinator in the command would be needed again in Python. Each request
therefore does 10 s of work, and all state is in the repository and on the nodes.

Locks with expiry need clocks, and a paused holder breaks them. Instead a prune deletes no data while any backup is unfinished, and aborts unfinished backups through the same
conditional create that completes them. The simulation fails when any of four guards is removed: the wait for unfinished backups, the second listing, the aborting manifest, and the check
of the start object after a commit. It first missed the third, until it also checked that no backup goes before its retention ends. It models a listing as atomic, which holds for up to 1,000 backups on S3.

Nodes with their own S3 credentials, or with a flag for an allowed directory, would lend their authority to any admin key. The caller supplies the credentials or the directory's token instead.

## Walls and keys

A passage that was put behind a wall after the backup, and then deleted, would return without its wall. Refusing whenever a shard has changed any wall field would always refuse. Shards therefore
keep a hash of each deleted passage's metadata. These rows never expire. They cannot tell which field has changed, so any change withholds the document.

A restore could refuse to start without a decision about keys, or import them as revoked. The first breaks every script, and the second cannot be undone. It leaves them out, and they can be added later.

## Measurements

[performance.md](../docs/performance.md#backups) has the figures. The machine was very busy, with load averages of 40 to 130 on 32 cores.

The restore misses its target of five times the speed of 0.2.0 on one machine. Both use all cores, so it would need 27 µs for each passage on three replicas. A profile had 158 µs: embedding about 30%,
text packs 16%, the word index 13%, and most of the rest applying entries to RocksDB. Reading the backup took 3.6% on the nodes and 1% on the gateway.

A physical format would not reach it either. Rebuilding a node's empty disk from snapshots, which copies packs and vectors, took up to 20 µs for each passage until the replica was verified, and 41 µs with
its background work. That is 60 µs for three replicas, or 2.3 times the speed of 0.2.0. Five times would need the vectors, layouts, word segments and table files in the backup, none of which can drop one document.

Once text packs had trained symbol tables and the word index its new builder, the same restore took 43 to 81 s instead of 20, and a load 37 to 46 s instead of 24. A profile had most of the increase in those two,
but every thread was slower on the busier machine. Building no tail packs and no small word segments during a restore took it from 50, 56 and 62 s to 48, 38 and 43 s, alternately.

The gain is that a restore now scales with the nodes. The gateway spends 1.6 µs on each passage, on one thread, which limits a restore to about 600,000 passages/s. By extrapolation, two billion take about an hour.

## Next steps

- Divide the packs of a restore into lanes with a cursor each, which different gateways serve. The restore state then needs one count for each lane.
- A split must copy the rows of deleted metadata and the restore state to both children, and a split parent must refuse uploads. A child is uploaded whole once. If it keeps its parent's versions, it
  could use the parent's index as its base, but would keep only the blocks that have none of its sibling's documents.
- `--only-missing` reads the whole backup. A summary of each pack's metadata values would let it skip packs, but must not reveal those of dropped blocks.

## An ID that is used again

A shard remembered only an ID's last delete. A walled passage that was deleted, written again with the backup's metadata and deleted again therefore came back outside its wall.

| Option | Verdict |
|---|---|
| Mark an ID that has been deleted with two different metadata, and always withhold it | Built. Alone, it misses a walled passage that is overwritten instead of deleted. |
| Hash the text too | After an erasure, someone with the disk could confirm a guessed text. |
| Hash the version too, and require the backup's | Not built. It covers both cases, but also withholds a passage that was edited harmlessly. Blocks must carry versions, and a restored passage gets a new one. |
| Hash the metadata of overwritten passages too | Not built. Every amended file has had other metadata, so it would always be withheld, even if the backup is later. |
| Keep the version of each document's last change of metadata, and compare it with the backup's | Built beside the mark. It costs one row for each changed document, and one number in a shard's index. |

# A snapshot spread one damaged text to all replicas

**Found by** an independent tester of the storage layer (a model).

**How it showed.** One bit flipped in a text pack of the primary. The two other nodes were down in turn, and each needed a snapshot when it
returned. Afterwards no replica had the text, although all three were `verified`. A move lost it in the same way.

**Cause.** A snapshot sends a damaged text as an empty block, and the receiver had deleted its own copy before the transfer. A moved replica
was deleted as soon as the others were in sync. Being in sync proves only that a replica has the log.

**Fix.** A handover (`replica/io/text_handover.h`) precedes a snapshot, the deletion of a moved replica and the rebuild of a differing one.
The peers reread all their texts and list the damaged live ones, and the node sends its copies. It takes them from its packs, its rows and
its unapplied log entries, because a crash can roll the applied state back. If the handover fails, or the node's own disk fails the read of
a listed text, the node keeps its replica and tries again.

Two other designs were considered, and not built:

- Refusing to send a snapshot with a damaged text would stop the shard for good once a text has no intact copy anywhere.
- Keeping the old packs beside the new ones doubles the disk space, hides deleted texts from the erasure, and does not help a move.

**Cost.** A snapshot to a node that has passages reads the source's texts twice. A move reads all texts on a majority of the replicas, and
the old copy stays on its disk until then. The time was not measured on a full shard.

**Limits.** A node whose own database is damaged hands nothing over, and damage that arises between the handover and the snapshot is
copied. In both cases the third replica still has the text, and hands it over before it gives up its copy.

**Tests.** `tests/storage/test_last_text_copy.py` and `tests/unit/replica/text_handover_test.cpp`.

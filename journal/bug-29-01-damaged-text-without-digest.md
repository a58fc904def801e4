# Bug 29.1: a text that was damaged during the migration did not collapse with its copies

**Found by** the developer who fixed [bug 9.4](bug-9-04-equal-text-hashes.md) (a model), as a limit of that fix. Another reproduced it.

**How it showed.** One bit of a pack of release `183e2a3` was flipped before the upgrade. A collapsed search then gave two hits for one text, with
1 and 4,711 copies instead of 4,712, which breaks G10 and K13.

**Cause.** The migration cannot compute the digest of an unreadable text, and tried again only at the node's next start. Until then the index used
the text's checksum, which equals no copy's digest.

**Fix.** A replica refuses a collapsed search whose hits include such a row, and another replica answers. A node returns all texts that tie with
its last hit, so no such row that matters is cut off. Once no text is known to be damaged, the replica reopens, which adds the digests. Adding them
in the running replica was rejected, because that races with writes, and the index would report the changed rows as drift.

**Cost.** One more load of such a replica, at most once for each start of the node. While no replica has the text, those searches leave the
shard out, and the search for a file's stored copy cannot match that one text.

**Test.** `tests/compatibility/test_damaged_released_texts.py`.

# Erasures and exports outlived their replica

**Found by** independent testers of the storage layer, of the core and of recorded histories (models).

**How it showed.** A pause or a drain during an erasure corrupted a healthy database, or left deleted texts that no later erasure removed.
A queued export made a node quarantine an intact database. A full disk during an erasure deadlocked the node.

**Cause.** Closing a replica waited only for the driver's own storage actions. The erasure thread tested `is_discarded` and then wrote, and
an export created its view without any test. The erasure also counted a closing replica as erased, although its rows still existed. Finally,
it waited without limit for a fence, which after a failed apply only a later step of the shutdown would have ended.

**Fix.**

- `ReplicaData::access_store` delays the deletion of the rows until the access ends, and refuses later ones. The erasure, exports, gets,
  snapshot transfers and handovers use it.
- A closing replica blocks the pass, so a later pass compacts its rows.
- The wait for a fence ends when the service stops.
- Opening a database deletes the text rows that an earlier release wrote after their shard's removal.

**Cost.** A removal or a snapshot waits for a running purge, and an erasure waits for a removal.

**Tests.** The three with a blocked disk in `tests/storage/test_erasure.py`, `ReplicaData.runs_no_action_after_it_is_discarded`, and
`TextPackTest.opening_deletes_texts_that_were_written_after_the_removal_of_their_shard`.

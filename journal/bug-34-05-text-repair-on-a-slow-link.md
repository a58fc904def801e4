# Bug 34.5: the repair of a pack never ended on a slow link

**Found by** an independent tester of replication and recovery (a model), as a lead from reading the code. It is a variant of
[bug 4.18](bug-4-18-endless-transfers.md).

**How it showed.** A node had lost a pack, and reached its peers at 120 kB/s. It logged that no replica had supplied the texts, and had repaired none after 35 s.

**Cause.** A reply has up to 256 KiB, and had to arrive within 1 s.

**Fix.** Once a timeout has left a text unrepaired, fetches have 15 s, until a pass has repaired all texts. By calculation that needs 20 kB/s.
A long timeout from the start would let one paused peer delay every pack.

**Cost.** While a peer is paused and no other has the text, each attempt occupies a background thread for up to 15 s.

**Test.** `test_deleted_pack_is_repaired_on_a_slow_link` in `tests/cluster/test_slow_rebuild.py`.

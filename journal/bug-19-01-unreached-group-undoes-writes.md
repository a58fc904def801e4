# Bug 19.1: a repeated document request undoes later writes beyond its first group

**Found by** an independent tester of the clients (a model).

**How it shows.** A document request of over 500 lines or 8 MiB is interrupted and repeated, as `load` does by itself. Documents that it had not
reached are written over later amendments. A deleted one returns without the fields that its line omits, such as a wall's.

**Cause.** `write_groups` recorded a group only when it began, so a repetition took the other groups for new work.

**Fix.** The records of a request with several groups hold its start: each shard's last version and the position of shard 0 before the first
group. An attempt that finds such a record is a repetition. In a group that no attempt has begun, it refuses a line with a 409 if one of the
line's documents has changed since the start (`request_history.h`). Three traces show that:

- A stored passage has a later version. The versions that the request's own groups wrote do not count, and `ChangeProgress` now lists them.
- A shard's list of recent deletes ([13.3](bug-13-03-undone-passage-writes.md)) has one of the line's passages.
- Shard 0 lists the document as changed. Every delete line, and every update or delete by filter, adds its documents there before its first
  mutation. That covers a delete of an absent document, and an update that finds its values in place. The list has 65,536 rows of 8 hashes.

**Designs that were rejected.** None of them was built.

- Marking the documents of all groups first takes up to millions of rows before the first write, and a crash meanwhile leaves the bug.
- A fingerprint of each document at the start doubles the reads, and misses a delete of a document that did not exist yet.
- One list of 256 documents would refuse the rest of a load after any large update. A row for each document would grow without a bound.

**Cost.** An update by filter commits one more entry on shard 0 for each group of documents. A repetition reads all shards twice more for each
group. The 409 is conservative in three cases: after about 100,000 other changed documents it becomes possible for an unchanged one, it follows
more than 256 single deletes on a shard, and it follows a delete or amendment that ran beside the first attempt. None of this was timed.

**Limit.** If the first attempt ends before it has recorded its first group, it has changed nothing, and the repetition is a new request.

**Test.** `test_repetition_keeps_later_writes_in_a_group_that_it_had_not_reached` in `tests/api/test_interrupted_groups.py` has eleven kinds of
later write. It replaces the expected failure, which had one of them and passed with the fix.
`test_repetition_does_not_take_its_own_writes_for_later_ones` guards against needless refusals.

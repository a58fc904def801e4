# Bug 1041: an attachment that was added beside an update stayed outside its e-mail's wall

**Found by** an independent tester (a model), in the fix of bug 406.

**How it showed.** `restore --only-missing`, or the load of an export, ran while an update put 3,000 e-mails behind a wall. Hundreds of attachments stayed visible, although either serial order hides all.

**Cause.** The gateway read an e-mail before the update had reached it, and wrote the attachment after the update had started on that shard.

**Fix.** A shard keeps the ID of its last update by filter. The gateway reads the attachments' shards and then the e-mails, until none has a running update and all have the same last one. The write
is conditional on that ID, so it either precedes the next update, which then matches it, or gets a 429. An update that names a document matches only one of the two, and does not count.

The first version waited only for running updates. The tester's script still leaked 167 attachments in one of five runs, presumably because a small update had ended on one shard before it started on another.
Reading the e-mail again after the write, as `load --documents` does, was rejected unbuilt: a bulk line would have to be undone after its outcome was recorded.

**What remains.** Shards can differ for good in their last update, as after a failed one or a split, so the gateway waits only 3 s, once for each ID. An update whose start on the e-mail's shard
is later than that, or is overtaken by another update on both shards, is missed. Before cluster version 2 there is no check.

**Cost.** One more read for a bulk request or a restore batch with attachments, in a cluster with walls. They wait while an update runs on their shards, and get a 429 after 6 s.

**Tests.** `tests/security/test_attachments_beside_updates.py`.

# Bug 1041: an attachment that was added beside an update stayed outside its e-mail's wall

**Found by** an independent tester (a model), in the fix of bug 406.

**How it showed.** `restore --only-missing`, or the load of an export, ran while an update put 3,000 e-mails behind a wall. Hundreds of attachments stayed visible, although either serial order hides all.

**Cause.** The gateway read an e-mail before the update had reached it, and wrote the attachment after the update had started on that shard.

**Fix.** A shard lists the updates that may not have reached all shards. The gateway reads the lists of the attachments' shards, and then the e-mails, until their shards have each of those updates and
run none. The write is rejected if another has started on its shard, so it either precedes an update, which then matches it, or follows it on both shards. An update that stays missing for 10 s is fenced on the e-mail's shard, where
it can then only report that it has left matches. Only updates of the walls' fields count. One that names a document matches only one of the two, and does not count.

| Option | Outcome |
|---|---|
| Wait only for running updates | The tester's script still leaked 167 attachments in one of five runs, presumably because a small update had ended on one shard before it started on another. |
| Compare the ID of each shard's last update, and wait 3 s once for each | It missed an update that started later than that on the e-mail's shard, or that another one overtook. Any update rejected the write: 13 unrelated ones a second slowed a load from 0.6 s to 18 s. |
| Read the e-mail again after the write | Not built: a bulk line would have to be undone after its outcome was recorded. |
| Compare sums of the updates' hashes, and fence all updates that have surveyed the shard | Not built: the sums differ for good after a failed update, and the fence would fail unrelated updates. |
| Log on each shard that an update has reached all | Not built: it doubles the entries of a small update. The next update's start carries that instead. |

**Limits.** A shard lists the latest 512 unconfirmed updates, and only failed ones stay. Before cluster version 2 there is no check.

**Cost.** One more read for a bulk request or a restore batch with attachments, in a cluster with walls. They wait while an update of a wall's field runs on an e-mail's shard, and get a 429 after 6 s. After an
update has failed on some shards, they wait 10 s once, and its retry may get a 409. Two fields share a bit of the mask with a probability of 1 in 64. 
Beside one client's updates of another field, about 120 a second, a load of 1,500 attachments took 0.08 to 0.12 s. Before, it took 60 s, and failed in two of three alternating runs (2 shards, four busy cores).

**Tests.** `tests/security/test_attachments_beside_updates.py` and `tests/unit/gateway/update_fence_simulation_test.cpp`.

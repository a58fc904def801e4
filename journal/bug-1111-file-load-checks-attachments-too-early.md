# Bug 1111: a load of files checked its attachments before an update had reached their e-mails

**Found by** an independent tester (a model).

**How it showed.** An update put a matter of 100,000 passages behind a wall while `load --documents` stored 3,000 of its e-mails. Up to 2,768 attachments stayed visible, and a sync exited with 0.

**Cause.** The attachments were written after the update had started, so they were no matches. The check of bug 947 then read the e-mails, which the update reaches last.

**Fix.** A query of `/v1/files/find` that names an e-mail and its attachment waits for the updates of the walls' fields, as the read of bug 1041 does. Only that check sends such queries.
It repeats them for as long as it gets a 429, because no later load would check these attachments. Letting every lookup wait was rejected unbuilt: each sync would then stop during a large update.

There is no wait before cluster version 2, nor for an update that began before it. Such an update is in no shard's history, and adding it would change what an old log entry does.

**Cost.** In a cluster with walls, the check reads each new attachment twice, which was not timed. A load that adds attachments ends only when no update of a wall's field runs on their shards or
those of their e-mails. Without a pause between such updates, it keeps waiting, and says so once a minute.

**Tests.** `test_file_load_checks_its_attachments_after_an_update_that_has_missed_them`.

# Bug 406: `--only-missing` restored an attachment outside the wall of its e-mail

**Found by** an independent tester (a model).

**How it showed.** An attachment was deleted, and an update then put its e-mail behind a wall. The restore added the attachment with the open metadata of the backup.

**Cause.** The shard compared only the attachment's own history. Its e-mail is another document, usually on another shard.

**Fix.** In a cluster with walls, an attachment returns only if its e-mail exists, and replacing the e-mail's metadata by the attachment's would lift no wall. The e-mail may be missing too, so
the attachments get a second pass, after every e-mail has returned or been withheld.

Asking the e-mail's shard for changes since the backup was rejected unbuilt: versions are per shard, and a manifest does not say which shard had the e-mail.

**Cost.** The backup is read twice if an attachment is missing. The read of the e-mail and the write are not atomic, so an update of the e-mail between them is missed. A `load` of an export's
files still has this bug, because a bulk write reads no other shard.

**Tests.** `test_attachment_returns_only_within_the_walls_of_its_email` in `tests/backup/test_only_missing_rules.py`.

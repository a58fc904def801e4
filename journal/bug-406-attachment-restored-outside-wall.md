# Bug 406: `--only-missing` restored an attachment outside the wall of its e-mail

**Found by** an independent tester (a model).

**How it showed.** An attachment was deleted, and an update then put its e-mail behind a wall. The restore added the attachment with the open metadata of the backup.

**Cause.** The shard compared only the attachment's own history. Its e-mail is another document, usually on another shard.

**Fix.** In a cluster with walls, an attachment returns only if its e-mail exists, and replacing the e-mail's metadata by the attachment's would lift no wall. The e-mail may be missing too, so
the attachments get a second pass, after every e-mail has returned or been withheld.

Asking the e-mail's shard for changes since the backup was rejected unbuilt: versions are per shard, and a manifest does not say which shard had the e-mail.

The `load` of an export's files had the same bug, because a bulk write read no other shard. The gateway now reads the e-mails of a bulk request's attachments, and makes a put that would be outside
their walls conditional on a stored passage. For a deleted e-mail, the put must repeat the hashed wall values. An e-mail that is missing without such a record refuses nothing, since its line may follow.

| Option for the load, not built | Reason |
|---|---|
| Check in the command | It knows the fields of the walls but not the walls, so it would refuse an attachment with a stricter wall of its own. |
| Refuse the line in the gateway | The retry of an applied line would be refused. With a condition, the shard's request record answers, and 0.3.0 understands it. |

**Cost.** The backup is read twice if an attachment is missing. In a cluster with walls, a bulk request with attachments takes one more round, and needs the shards of their e-mails. [Bug 1041](bug-1041-attachment-beside-update.md)
orders that read with updates. A `PUT` of one passage is not checked.

**Tests.** `test_attachment_returns_only_within_the_walls_of_its_email` in `tests/backup/test_only_missing_rules.py`, and `tests/cli/test_export_walls.py`.

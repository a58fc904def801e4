# Bug 1042: an export revived the attachment of an e-mail that had left its ID

**Found by** an independent tester (a model), in the fix of bug 406.

**How it showed.** An attachment was deleted, and its e-mail was put behind a wall. The e-mail was then renamed, or deleted before the wall existed. An export or a backup added the attachment outside the wall.

**Cause.** A missing e-mail without hashes of its wall fields refused nothing, and a stored one was compared even if it was another file.

**Fix.** For `load` and a restore, a stored e-mail must be from the attachment's file. A missing one without those hashes must never have had other metadata. Before cluster version 2 the shard cannot
report that, so an attachment from a file needs its e-mail stored. Requiring that always was rejected, because an export has no order, and every undone delete would take two loads.

**Cost.** The attachments of an e-mail that was updated, and deleted before the wall, need a second load. Those of an e-mail whose file has changed need `--allow-wall-removal`.

**Tests.** `test_export_adds_no_attachment_of_an_email_that_has_left_its_id`.

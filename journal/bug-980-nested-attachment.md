# Bug 980: `--only-missing` restored a nested attachment outside the wall of its e-mail

**Found by** an independent tester (a model).

**How it showed.** `outer.eml/inner.eml/terms.txt` was deleted, and an update then put `inner.eml` behind a wall. The restore added the attachment with the open metadata of the backup.

**Cause.** The fix of [bug 406](bug-406-attachment-restored-outside-wall.md) compared an attachment only with the outermost e-mail.

**Fix.** It is compared with every e-mail that contains it. An attached e-mail may be missing too, so each level of nesting has its own pass over the backup.

Two passes, as before, were rejected unbuilt: the order of the packs would decide whether the attachment of a missing attached e-mail is withheld.

**Cost.** In a cluster with walls, one more read of the backup for each level down to the deepest missing attachment.

**Tests.** `test_nested_attachment_returns_only_within_the_walls_of_all_its_emails` in `tests/backup/test_only_missing_rules.py`.

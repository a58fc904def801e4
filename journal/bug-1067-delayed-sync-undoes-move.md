# Bug 1067: a delayed sync undid a redaction or a wall of a moved file

## Found by

An independent tester (a model).

## How it showed

A sync listed its source after a swap or a renumbering, and waited until another sync had ended. Afterwards a redaction was undone, or an attachment was outside its wall, and no later sync repaired that.

## Cause

- The delayed sync wrote an outdated copy under a temporary ID that the other had used and deleted. It had the same key as that document, so it looked like a changed origin of the finished move.
- Its later lookup added the attachment of a new e-mail to the listed e-mail that had had this ID. The attachment's delete had a current hash, and succeeded.

## Fix

A moved document starts with a random generation, so no link matches another run's document. The outdated copy then has no file, and the delayed sync deletes it in its next round.

A second tester showed that this was not enough. The other sync can adopt the temporary e-mail with its generation, and an outdated copy is a second origin if the file moves again. So a document also
keeps the link to the origin of its temporary copy, and a temporary copy is deleted if a document of the same origin has all its changes. If it has a change that the other lacks, nothing says which is newer.

An attachment that records other bytes than its e-mail is deleted only after that e-mail's conditional delete. Deleting it in a later round was rejected: without its e-mail, its key no longer matches the links of its move.

## Cost

Up to seven more bytes of metadata in a moved document, and 34 more after a swap. The outdated copy is visible until that round, and if it has a later wall, it stops the source until it is deleted.

## Tests

`test_delayed_sync_undoes_no_redaction_of_a_swapped_file`, `test_delayed_write_of_a_temporary_copy_lifts_no_wall` and `test_delayed_sync_deletes_no_attachment_of_a_renumbered_mail`.

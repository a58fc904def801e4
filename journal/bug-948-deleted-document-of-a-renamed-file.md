# Bug 948: the renamed file of a deleted document leaves its wall

## Found by

An independent tester (a model).

## How it showed

A walled document was deleted while its file stayed. Each sync refused the file, and stored it outside the wall after a rename. And a source stopped after a walled file had been copied, synced and removed.

## Cause

A delete is remembered under a hash of its ID, which a sync cannot know after the rename. A document with a later wall stops its source when its file is gone.

## Fix

None. These were considered, and not built:

| Option | Reason |
|---|---|
| Look up the deletes by the file's bytes | Each record is salted with its ID, so that no disk confirms a guessed file after an erasure. A lookup would test every record of every shard against every new file, on 32 bits. An index without the salt is a new format, and weakens erasure. |
| Remember the refusal in the source | A sync stores nothing but documents, and the file may be renamed before any sync has refused it. |
| Delete a walled document whose bytes another walled file has | The old file may instead have been renamed and edited, and may arrive only in a later sync. It would then leave the wall, as in [bug 505](bug-505-walls-of-joining-documents.md). |

So the stop of the second case is the safe outcome of two histories that look alike. For the first, remove the file together with its document.

## Cost

None.

## Tests

`test_renamed_file_of_a_deleted_document_stays_behind_its_wall` is expected to fail.

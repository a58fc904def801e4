# Bug 1063: the mark of a killed sync disabled a later wall

## Found by

An independent tester (a model).

## How it showed

A sync was killed between its marks and its deletes, and the file returned. Much later, the document was put behind a wall and deleted. The next sync stored it outside the wall.

## Cause

A delete of a marked document records no wall values, and nothing removed the mark.

## Fix

A sync writes a marked document again if its file exists, which removes the mark. A wall and a delete that both precede that sync are still not recorded.

## Cost

One more write of such a document.

## Tests

`test_mark_of_a_killed_sync_does_not_disable_a_later_wall`.

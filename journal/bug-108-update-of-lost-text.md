# Bug 108: an update that met a lost text never ended

## Found by

An independent tester (a model).

## How it showed

With one flipped bit in the only copy of a text, an update of its passage made no progress, also after a restart. Writes of its other matches,
every later change by filter, and the manual's remedy of writing the passage again all got a 503.

## Cause

A step carries the texts of an update. One unreadable text failed the planning of the whole step, which was repeated for ever.

## Fix

The repair of texts records the versions that no replica has supplied, once a majority has answered. The planner waits for any other damaged text, and omits
the document of a lost one. The update then ends, and reports that it has left matches. If a write waits for such a document, the next step logs
the omission, so that the write need not wait for the end of a long update.

Rejected options:

- Omitting a document after a timeout. A slow repair would then make an update skip a match that it could have changed.
- Changing the metadata without the text. A new version needs a text row and a vector, and storage has no form for a lost one.
- Marking the omitted document by a version. A delete of that passage would lift the mark, and the update could then undo a later one. The mark is a hash of the
  document's ID, and is removed when the change ends.

## Cost

Two fields behind cluster version 2. Before the finalization, a write of the damaged document waits until the update has ended. If the only intact copy is on a
replica that is down, the update skips the document, and reports that.

## Tests

`test_update_ends_without_a_lost_text_and_lets_it_be_replaced` fails on 0.3.0. `FilterChangeStepTest` has the two states of a damaged text, and the simulation of
changes by filter has a document with a lost text.

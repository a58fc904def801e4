# Bug 947: an update during a sync missed an attachment or a new ID

## Found by

An independent tester (a model).

## How it showed

An update put an e-mail behind a wall after a load had stored it, and before its attachments. They stayed outside the wall. During a move, an update of the old ID missed the new one.

## Cause

The documents are on different shards, and no write can depend on another shard's state. Attachments wait for their e-mails, possibly until the end of the load.

## Fix

After its writes, a load reads each new attachment and its e-mail. It deletes an attachment that lacks the e-mail's later wall, and plans again. A sync then stores it behind the wall, and another load refuses it.

| Option, not built | Reason |
|---|---|
| Each sync gives all attachments the later wall of their e-mail | It would survive a kill, but override an update that has left out the attachments on purpose. |
| An update of a document that is being moved is refused | The contract would stay visible under both IDs. The update's survey and the copy's write still race. |
| Delete the old ID before writing the new one | A kill between them loses the updates, the amendments and the wall. |

So a move has a moment with two documents, and an update that names one cannot reach the other without a transaction across shards. The move's delete detects the update, and the sync repeats the move.

## Cost

In a cluster with walls, one more lookup for each 900 KiB of IDs of new attachments. They are visible until the end of the round. If the load is killed before then, they stay so.

## Tests

`test_attachment_does_not_stay_outside_a_wall_that_its_mail_gets_meanwhile`. `tests/known_bugs` has the move.

# Bug 933: an attached copy of a contract missed its later wall

## Found by

An independent tester (a model).

## How it showed

A walled contract was attached to a new e-mail, or a walled attachment was saved as a file. The sync stored the copy outside the wall.

## Cause

An attachment recorded only the digest of its e-mail, and the search for copies compared whole files.

## Fix

An attachment also records the digest of its own bytes, in `document_content`. A load hashes the attachments of each e-mail whose documents are not all stored, which includes those of a killed load, and
the rule for copies applies to each. A new attachment also gets the later wall of an attached e-mail that contains it. If two walls conflict, only the attachment is refused.

Comparing texts instead of bytes was rejected unbuilt: every new file would have to be converted before the plan.

## Cost

In a cluster with walls, a new or changed e-mail is parsed twice, though its attachments are converted once. A standard attachment of an e-mail with a later wall is walled, or refused, in later e-mails
too, like a copied file. A text attachment that the mail program has re-encoded has other bytes. An attachment of 0.3.0 is found once a sync has rewritten it.

Seconds for a sync into four shards with one wall, on three cores of an Intel Xeon, in alternating runs. The later build also has the lookup of [bug 947](bug-947-update-during-sync.md), and unrelated speedups of the nodes.

| Sync | Before | After |
|---|---|---|
| 3,000 new text files | 1.16, 1.15, 1.22 | 1.17, 1.29, 1.00 |
| 1,000 new e-mails with two attachments each | 0.72, 0.75, 0.89 | 0.94, 1.06, 0.81 |
| The same e-mails, unchanged | 0.14, 0.14, 0.20 | 0.15, 0.18, 0.14 |

## Tests

`tests/cli/test_walled_attachments.py`.

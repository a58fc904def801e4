# The planned sync

## Problem

The sync decided while it read and wrote. One round of testing found 19 faults in it, each fix added a case ([moved-files.md](moved-files.md)), and an independent tester (a model) then found about 20 more.

## Design

`cli/passages/load_survey` lists the files and the stored documents. `cli/loading/load_plan` turns the two lists into writes and deletes, or into a refusal, and has no I/O.

| Question | Chosen | Not built, and why |
|---|---|---|
| How does a move keep its metadata? | One line with the origin's listed metadata as `base`. The gateway amends that, and checks the walls of the base and of the stored document. No log entry or message between servers changes. | Two writes, as before: stored values passed through `--date-order`, and fields of the ID's former contract stayed. |
| A move onto another contract's ID | No write replaces another contract. That one is moved or deleted, and the next round stores the file. | A refusal whenever the metadata differs: an export that renumbers its files would need an operator every night. |
| A swap, or a long chain | The documents first move to `moving-` IDs, so there are three rounds at most, and every contract has a document at every step. | Overwriting in order: a chain of 3,000 needs 3,000 round trips, and a cycle has no safe order. |
| Finishing a killed move | The new document records a key and a state hash of its origin. An equal state means that the origin may be deleted, and another that the move is repeated. | Matching by bytes alone: a renamed and edited file with an older, equal copy would lose its wall. |
| Finding copies in other sources | `document_content` has the digest of the bytes alone. | A prefix of `document_digest`: filters have no prefixes. That field keeps the form of 0.3.0, whose sync therefore skips the new documents after a rollback. |
| A new reader | Each document records the reader's version and the hash of its text. A lower version is written once more, with its stored metadata. | No write for an equal text: the version would then be stored nowhere, and each sync would convert the file. |

Release 0.3.0 recorded no text hash. [Bug 930](bug-930-reread-undoes-redaction.md) has the rule by which its text is replaced.

## Histories that look alike

| The sync sees | It may also be | Outcome |
|---|---|---|
| An edit of a walled file, and a new file | A rename with an edit, and another file under the old name | The load stops if the new file shares over half of the stored word trigrams, and more than the file with the name. It also stops if [neither has half](bug-945-renamed-and-rewritten-file.md). |
| A rename, and a new file under the old name | A copy, and an edit of the original | The updates follow the bytes. With a later wall, the file under the old name is refused. If it has most of the stored text, see [bug 931](bug-931-edit-beside-copy.md). |
| An edit | A removal, and another contract under that name. Or a move of a file with an equal copy, whose sync was killed. | The document keeps its updates and its walls, unless [the text and the declarations both differ](bug-946-replaced-file.md). |
| A move from one of several equal documents | A move from another | It is refused if they differ. |
| An e-mail with a later wall, and an attachment without | An update of the e-mail alone, or one between the writes of the e-mail and of a new attachment | The attachment stays as it is, unless [the same load](bug-947-update-during-sync.md) has added it. |

An update of the old ID during a move reaches the new one only in the next round or sync, because the two are on different shards.

## The seeded model

`tests/unit/cli/sync_simulation_test.cpp` runs the planner, the line builder and the gateway's decisions. Files are added, edited, renamed, swapped, renumbered, linked and removed,
with two wall fields, attachments, updates, redactions, new readers, kills and two overlapping syncs. It leaves out the histories above. It found these faults in the first version:

| Seed | Fault | Fix |
|---|---|---|
| 726, 1078, 127, 9054 | A file moved twice before its first ID was deleted. A new file under that ID then counted as an edit, and got the wall. | A document links to all leftovers of its file, and each of them counts as moved. |
| 1105 | An update of the new ID was lost when the file returned to the old one. | A repeated move keeps the fields of both. |
| 6351 | Of two leftovers with equal metadata, the one without the redaction was moved. | The amended one wins within a move. Otherwise the move is refused. |

`test_wall_sequences.py` rejected one idea: deleting attachments before their e-mail left time for an update that reached only the e-mail.

The final version passes 10,000 seeds of 250 steps, of which CI runs 400.

## Cost

3,000 text files of six clauses, in a cluster of four shards with one wall. The command and the cluster shared three cores of a busy Intel Xeon machine. Each build ran with its own
servers, alternately, six times. The table has the median and the range in seconds.

| Command | 0.3.0 | This build | Ratio |
|---|---|---|---|
| First load | 1.36 (1.31 to 1.53) | 1.62 (1.52 to 1.79) | 1.19 |
| Second load | 1.67 (1.33 to 1.97) | 1.77 (1.63 to 2.10) | 1.06 |
| Sync without changes | 0.54 (0.46 to 0.63) | 0.25 (0.20 to 0.29) | 0.47 |

The lookups no longer overlap with the writes, and the search for walled copies took about 0.1 s. Earlier series gave 1.13 and 1.22 for the first load, and 1.21 with four concurrent
lookups as now, so that change's gain is within the noise.

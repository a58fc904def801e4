# Files that move within a sync

[sync-planner.md](sync-planner.md) has replaced this design.

## Problem

A file's ID is its path. After `update --set access=restricted` and a rename, `load --sync` stored the file under its new ID with the declared
`access=open`, and deleted the hidden document. A walled key then read the contract, and the command exited with 0. The same happened when a
manifest gained an `id` column, and when dated exports shared a `--source`. If the gateway refused the renamed file, the sync still deleted its document.

## Options

None of the rejected options was built.

| Option | Outcome |
|---|---|
| Advise an `id` column | Rejected: adding that column itself changes every ID. |
| Refuse new files while the sync would delete a hidden document | Rejected: a manifest that drops one client's file and adds another's would fail every night. |
| Compare texts | Rejected: that is the copy detection which this release removes. |
| Match the digest of the bytes | Chosen. It is exact, and the sync has listed the digests already. |

## Design

The digest has one part for the bytes and one for the declared metadata. A changed or new file whose bytes another document has waits until all other
files are read, which shows whether that document's own file has stayed. If not, the file is first written with the stored metadata, and then
amended with the declared one. The gateway's usual check therefore decides whether that lifts a wall, and the command needs to know no wall.

The first version wrote all moves together. With `2.txt` renamed to `3.txt` and `1.txt` to `2.txt`, a failed write of `3.txt` left no document
with its bytes, and the next sync exposed it. Moves to new IDs now come first. An existing ID needs no such care, since no load lifts its wall.

## Two later gaps

An independent tester (a model) exposed a renamed contract in two more ways.

| Gap | Fix | Rejected |
|---|---|---|
| The new file could not be opened, so it had no digest, and the sync deleted the old document. The next sync stored the file with only the declared metadata. | While a file without a document has no digest, the sync deletes nothing and overwrites no possible origin. | Stopping the deletes for every refused file: one scan without text would stop them for good. |
| A wall on `document` named the old ID. The sync exited with 0. | `/v1/files/find` reports `has_wall_on_id`, and the move is refused. That costs one request for each moved document. | Rewriting the wall: a key's wall is fixed, and a load needs only the role `write`. |

## A later wall must not lose its file

The bytes were the only link. It was lost if a load without `--sync` found the renamed file first, or if the file was edited, half copied or absent
for a night. Each fix so far had tried to recognize the new file. The rule now looks at the old document: before its first write, a load stops if a
document with a later wall has lost its file.

| Option | Outcome |
|---|---|
| Detect moves in every load | Not built: covers only unchanged bytes. |
| Take the old declaration from any current file with the same digest, and ask the gateway whether it would lift a wall | Built and dropped: it missed walls on IDs and loads with other metadata, and hashed every file twice. |
| Compare the lost document's walls with the declarations of the new files | Not built: a manifest that drops one client and adds another would fail every night. |
| One digest of all declared fields | Not built: `review=done` would count as a later wall. |
| Store the declared values | Not built: a value that an update has removed would stay readable. |
| **A hash of the name and one of the value of each declared field, in `document_digest`** | Chosen. The gateway compares them for the fields that walls use now, so a wall may be created at any time. It costs 12 bytes a field. |

A source without a later wall costs a sync nothing more, and another load one listing, which the gateway skips in a cluster without walls. With a later
wall, the files are hashed before the first write. A sync completes the unchanged ones in that pass, so it hashes only changed files twice.
A sync of 30,000 unchanged files in 400 shards, one with a later wall, took 6.6, 6.4 and 6.4 s, against 7.1, 6.5 and 6.3 s without the check, on three cores of a busy machine.
The listing grows with the source, so a small load without `--sync` into a source of millions takes as long as a sync's listing. So does the check for a walled key, within one request.

The whole load stops, and not only its new files, because a renamed file can also take the name of an open document. A file that is edited in place does not
stop it, and [keeps its wall](declared-walls.md#an-edited-file-behind-a-later-wall). A walled key cannot be told which hidden documents exist, so it is refused for the whole source.

Not covered, by design: a file outside the source, such as one that is itself an argument, and a file that is renamed and edited while a new file takes its
name. Both look exactly like a copy. Checking the sources of all directories above an argument would list 30 million documents for each single file.

## Declared IDs and attachments

The first form of that rule exempted an ID from a manifest, which "follows its file", and counted an attachment as present while its e-mail was. Another
independent tester (a model) exposed a contract through each: a row that was absent for one sync, a new ID together with an edit, and an e-mail that was saved
again with the attachment renamed or missing. Each sync exited with 0.

| Option | Outcome |
|---|---|
| Keep the hidden document, and continue the sync | Not built: covers the absent row, but not the new ID. |
| Match the new row by its path | Not built: an export may rename its files every night. |
| **Apply the one rule to all documents** | Chosen. A declared ID has lost its file when a sync finds no row for it, and an attachment when its e-mail has other bytes. |

The cost is that a manifest's sync also stops when a document with a later wall is removed on purpose, and that a key from which such a wall hides a document cannot load
that manifest. A load without `--sync` may list only some rows, so there a new ID with new bytes is still a copy with only its declared metadata.

## Loads of a part of a source

A sync refuses the new version of a hidden contract, and advises repeating the stored value. Doing that for the one file rewrote the record of declared
fields, so the wall no longer counted as a later one, although the document stayed in its source. After a rename and an edit, the next sync exposed it and exited with 0.

| Option | Outcome |
|---|---|
| Keep the whole digest of the declarations | Not built: a sync would no longer restore a field that such a load has overwritten. |
| Let only a sync write the record | Not built: a source that is never synced could not declare a wall. |
| **A partial load keeps the stored record** | Chosen. A sync compares the record too, so it replaces an outdated one. |

## A restore after a move

`restore --only-missing` revived the old ID of a file that a sync had moved since the backup. The contract was then counted twice, and was visible if only its new ID had been put behind a wall.

| Option | Outcome |
|---|---|
| Let the restore look for the backup's digests among the live documents | Not built: a query of all shards for each restored document. |
| **The sync clears the old document's digest before it deletes it** | Chosen. The restore already withholds what was deleted with other metadata. It costs one update for 500 moved documents. |

That first covered only moves. A file that was renamed and edited still returned, and so did any old ID in a load of an export. Nothing links an edited file to its old
document, so a sync now clears the digest of every document that it deletes, and the list of moved IDs is gone. The cost is that undoing a sync's deletes needs
`--allow-wall-removal`, and that each deleted passage is rewritten once.

## An export after a move

The shard first applied the restore's test only to a put that had `document_digest` and whose document was absent. An export could still overwrite an ID that another file had taken.
So could one of 0.2.0, which has no digests, and a restored cluster knew of no deletes at all.

| Option | Outcome |
|---|---|
| Refuse each export in a cluster with walls | Not built: undoing one delete would need the flag that lifts all walls. |
| Look for the export's digests among the live documents | Not built: it misses a file that was renamed and edited. |
| Test every put | Not built: a passage file that is corrected and loaded again after a delete would be refused. |
| **Accept a file's passage only with evidence that its ID has that version** | Chosen. The evidence is the stored digest, or the hash of a delete. Undoing a file's amendment now needs the flag, or the earlier file. |

The first passage decides for an absent document, since an amendment deletes the later ones with the older metadata. A line from before 0.2.0 names no file, so the only evidence is against it:
it is refused if it has the field `document`, and that document was deleted with other metadata. Requiring evidence for it would refuse every new passage with that field.

## Random sequences

`test_wall_sequences.py` knows which contract each text belongs to. Before the rule above, 2 of its first 40 seeds exposed a contract. A third left two versions in one document after a sync:
an export had replaced only the first passage, and the sync compared the digest that sorts first. The gateway now lists such a document as incomplete.

Two seeds in 150 left attachments without their e-mail. A sync took them for the file's earlier documents, and refused it because they differed in `document_attachment`.
With one attachment, it gave that field to the e-mail. A move now copies no field that `load` adds, except the digest.

## An update during a move

An update of a renamed file's old ID during a sync was lost with that document, and the sync exited with 0. The old and the new ID are on different shards, so no move is atomic.

| Option | Outcome |
|---|---|
| List the later walls again before the deletes | Built and dropped: it cost a second listing, lost an update after that listing, and left the new ID visible. |
| Delete by a filter of the values that the sync has seen | Not built: a filter also matches a list that contains the value, and cannot exclude added fields. |
| Copy the changed fields to the new ID with an update | Not built: an update may lift a wall that the new ID has got meanwhile. |
| **A delete line with the hash of the listed metadata, and another attempt after a refusal** | Chosen. The gateway compares the hash, and the shard tests the gateway's read as for any amendment. No stored format or log entry changes. |

The next attempt ignores the documents to which the refused ones have moved, and so runs as if the update had preceded the sync. A new command cannot do that, because it cannot tell a moved file from
an older copy. After a kill it therefore stops at the old document's later wall, and the new ID is visible until someone follows that advice.

Clearing the digest before the delete also erased the record of declared fields. After an update and a kill, the next sync saw no later wall and deleted the document. A sync now marks
`document_load` instead, as a list that the source's filter still matches. The hash leaves out that mark.

In 30 new seeds of `test_wall_sequences.py`, 167 updates met a move, 41 of them in a sync that was then killed, and none was lost. The earlier code failed 5 of the first 6 seeds.

The hash compares values and not versions, so it misses a wall that is lifted before the move and set again before the delete. An ID that another file takes is not deleted. An update that
precedes that file's write makes the sync refuse it, or counts as an update of that file.

## Other commands during a sync

An independent tester (a model) found these faults in that protocol. `test_concurrent_sync.py` has their tests, and those of the open ones.

| Fault | Fix | Not built |
|---|---|---|
| The mark took a document back from a source that had just loaded it. That restored the listed hash, so the sync deleted it. | The update's filter also names `document_load`. | |
| The next attempt listed the documents again but not the files, and deleted those that another load had added meanwhile. | Each attempt reads the directory or manifest again, unless that is a pipe. | Deleting only what the first attempt has listed: a file that has returned would still lose its document. |
| A file that was loaded between the sync's reading of the directory and its listing of the documents lost its document. | A sync with deletes reads the source again, and keeps the documents of added files. A manifest in a pipe is read only once. | Listing the documents first: their load IDs come from the files. |
| A backup from between the mark and the delete had the deleted metadata, so it revived a renamed file's old ID. | A marked passage returns only with `--allow-wall-removal`. | A second mark: a backup may follow that too. |

These lost no document or wall: a kill before each of 14 requests, lost replies, two syncs that deleted 2,600 documents while a node was killed, walled keys, declared and required fields,
600 passages with different metadata, and a cluster upgraded from 0.2.0.

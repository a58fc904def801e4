# Files that move within a sync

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

A file that is renamed and edited between two syncs is a new document, like a version that is saved under another name.

## Two later gaps

An independent tester (a model) exposed a renamed contract in two more ways.

| Gap | Fix | Rejected |
|---|---|---|
| The new file could not be opened, so it had no digest, and the sync deleted the old document. The next sync stored the file with only the declared metadata. | While a file without a document has no digest, the sync deletes nothing and overwrites no possible origin. | Stopping the deletes for every refused file: one scan without text would stop them for good. |
| A wall on `document` named the old ID. The sync exited with 0. | `/v1/files/find` reports `has_wall_on_id`, and the move is refused. That costs one request for each moved document. | Rewriting the wall: a key's wall is fixed, and a load needs only the role `write`. |

The bytes remain the only link. It is lost if a load without `--sync` finds the renamed file first, if a sync finds it half copied, or if it is
unreadable and has replaced another document's file.

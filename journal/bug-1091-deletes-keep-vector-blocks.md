# Bug 1091: deletes did not shrink the vector files

## Found by

An independent tester (a model), as a lead from the code.

## How it showed

After a delete of nine in ten passages on a full disk, the vector file had not shrunk to a third a minute later. So "delete and erase" left the vectors' part of the space in use.

## Cause

A purge shortens each record where it is, which frees a block only if all its vectors are gone. The compaction that frees the rest had three obstacles: only a replacement or a restart
requested it, it was skipped with under 512 MiB free, and it needed twice the size of the live records.

## Fix

Purges request the compaction once they have removed a sixteenth of the file, so a single delete does not read all slots. Such a compaction starts whatever is free.
Deletes keep the records in order, so it frees more than it writes as it goes. If earlier repairs have shuffled them, it stops once the file has grown by an eighth of the free space.

Tail packs still wait for 512 MiB. They only make reads faster, and are a second copy of their texts.

## Cost

A file of which over half is deleted is now rewritten within 10 s of the purge, and not at the next start. A file of which less is deleted keeps its size, as before.

## Tests

`scattered_erasures_cause_a_compaction` and `test_deletes_shrink_the_vector_files_of_a_full_disk`.

# Bug 314: a node's disk still yielded content after an erasure

## Found by

Independent testers (models).

## How it showed

- A stopped node's vector files were replaced by older copies. A deleted passage's vector outlasted the next erasure.
- A temporary file of `rsync` in `database/words` kept erased words, and the erasure did not name it.
- A search over 100,000 IDs recovered a deleted ID and its client from the rows of deleted metadata.

## Cause

An erasure cleared only the vector data that no slot located, and the pattern of foreign files lacked `words`. The rows have unkeyed hashes, and never expire.

## Fix

An erasure now compares the vector files with the live records, as it does for packs, and waits for a foreign file in `words`.

The hashes remain. While a shard can tell by itself that an ID was deleted with a certain wall value, so can anyone who has its disk. These ways out were reasoned through, and none was built:

| Option | Why not |
|---|---|
| Hash with a secret | A delete by filter computes the hashes while it is applied, also in the replay after a restart without controllers. So the secret would be on the same disk. |
| Short hashes, or a Bloom filter | What makes a guess uncertain also refuses the puts of new IDs. |
| A slow hash | It would slow each put and delete as much as each guess. |
| Forget the rows, and let a restore from before the erasure ask for permission | That protects only `--only-missing`. A put, a `load` and a sync have no such time. A walled document that was deleted and erased while its file remains would return outside its wall with the next sync, which shows it to every reader instead of to someone with the disk. |
| Key the rows by the text too | An older export or file has another text under that ID, and would pass. |

## Cost

An erasure scans the records once more, and reads the vectors of each group of 256 versions that lacks a live one.

## Tests

`test_erasure_clears_a_vector_of_an_outdated_file`, and a case of `test_erasure_waits_for_a_foreign_file_and_keeps_it`. `test_erasure_leaves_no_hash_of_a_deleted_id` is expected to fail.

The audit's search for erased tags had a false alarm: the suffixes in a dictionary's symbol table could spell a tag. It now searches only the symbols of a dictionary that it can parse (`tests/audit/test_node_files.py`).

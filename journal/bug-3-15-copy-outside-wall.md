# A moved or copied contract was stored outside its wall

**Found by** the developers, who left it as a caveat in [file-identity.md](file-identity.md). An independent tester of the clients (a model)
reproduced it.

**How it showed.** A file was loaded with `client=acme`, then moved, renamed, copied or compressed, and loaded without metadata as an amendment is.
A key with `--deny client=acme` read the second document. A first load through a link had the same effect.

**Cause.** `load` compared a file only with the documents whose IDs could be spellings of its path.

**Fix.** Before it writes a group of files, the gateway asks every shard for the documents that have one of their passages or their source. The index
already holds the hash of each passage's text. A match can only cause a refusal, so a hash collision loses nothing. A whole copy needs every field of
the stored document. A partial copy needs the fields that walls use, and at least one of the stored fields: with the strict rule, each new contract
from a template would be refused once another had a field such as `review`.

| Option | Verdict |
|---|---|
| Store a digest of the text in the metadata | Not built. It is cheaper to look up, but released documents lack it, and one changed word defeats it. |
| Give the copy the stored fields | Not built. Standard terms that two clients use would get the wrong client. |
| Compare with hidden documents too | Not built. A key with a wall could test guesses of a hidden text. |
| **Look up the hashes of the passages** | Chosen. While a shard's index is not verified, the node reads the records instead, so that a drift does not stop a load. |

**Cost.** Each group of up to 500 text files or 8 MiB costs one pass over the rows of every shard, at a low priority, and makes the index build its
layouts as a search does. A pass over the records has 8 s, so a very large shard without any verified replica makes the load wait or fail with a
503. These costs were not measured at scale. On four busy cores, a first load of 175 contracts ran at 28,400, 30,700 and 25,900 passages a second,
alternating with 33,000, 36,800 and 29,900 for `183e2a3`. JSON Lines and other writes are not affected.

**Limits.** A file with a new path and mostly new passages, as after rewrapping its lines, cannot be told from a new contract. Two loads that run at
once do not see each other's copies. A key with a wall can store a file whose text is hidden from it, as it can store any text that it has.

**Tests.** `tests/cli/test_file_identity.py`, from `test_copy_needs_the_fields_of_the_stored_document` on.

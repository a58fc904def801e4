# Bug 28.3: a copy within one load could leave its wall

**Found by** a reader of the code for documents (a model), and reproduced on a cluster.

**How it showed.** One `load --documents` amended `lease.txt` with a new text, and created `signed.txt` with the same text. The first kept its
stored `client=acme`, and the second had no such field. Two loads would have refused the second file.

**Cause.** The search for copies ran once for a group of 500 lines, and saw only what was stored before the group.

**Fix.** Each line's texts become candidates for the lines after it. The comparison already used the metadata that the earlier lines leave.

That fix guessed each line's ID before the lock, and so missed the first amendment of a document without a source, under another spelling of its
path. It also counted refused lines. [33.1](bug-33-01-refused-copies-displace-stored-copy.md) corrected both.

**Cost.** The texts of each line are hashed once more. This was not timed.

**Test.** `tests/cli/test_copies_in_one_load.py`.

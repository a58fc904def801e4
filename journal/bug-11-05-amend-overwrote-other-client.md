# Bug 11.5: `--amend` overwrote another client's contract

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** Acme's contract was `./nda.txt`, and Globex's `globex/nda.txt`. A reload inside `globex` advised `--amend`, which
replaced Acme's.

**Cause.** The gateway compared the file's source only with the document that it would replace, although it had also read the file's own
document.

**Fix.** If another visible document has the file's source, the load is refused with or without the flag, and the message names that
document. Amending that document instead was rejected: a symbolic link has its target's source, and would relabel it.

**Cost.** After a move, a directory that holds both a file and a link to it can transfer only one of their documents. The other must be
deleted and loaded again.

**Test.** `test_amend_flag_replaces_no_document_if_the_file_has_its_own` in `tests/cli/test_file_identity.py`.

# A second data room overwrote the first client's contract

**Found by** an independent tester of the clients (a model).

**How it showed.** `cd acme; load --documents . --metadata client=acme`, and then the same in `globex`, exited with 0. Both rooms had an
`nda.txt`, and Acme's was gone.

**Cause.** A relative ID was taken for the identity of a file, although it does not record its directory. Nothing else about the file was stored.

**Fix.** `load` stores a digest of the host name and the canonical path in `document_source`. The gateway compares it under the document's lock,
and refuses another source unless the load has `--amend`.

| Option | Verdict |
|---|---|
| Refuse if the text differs | Used only for documents without a source, because every amendment has another text. |
| Refuse if a named field changes | Used only for documents without a source. It misses a load without metadata, and refuses `--metadata review=open`. |
| Store the inode | Not built. Editors and converters replace the file. |
| Store the path itself | Not built. It shows the writer's directories to every reader. The digest lets a reader only confirm a guess. |
| Store the second file under its absolute path | Not built. After a directory has moved, every contract would silently exist twice. |
| **Store a digest in the metadata** | Chosen. Backups, `list` and `load` keep it, and no format changes. The host name separates containers that mount different rooms at one path. |

A document that a release stored has no source. The first version of the fix let any file amend it that changed no metadata, so that released scripts
kept working. A second room that is loaded without metadata sends exactly that request, and still overwrote the contract. Such a document therefore takes a
file's source only if the text and the metadata stay the same. The gateway compares the words, since releases split a text differently.

**Cost.** Each passage has 58 more bytes of metadata, which readers see. A moved directory or another host needs `--amend` once, and so does the first change of
a released document with a relative ID, unless its unchanged file was reloaded before. A file that is replaced at the same path is an amendment by definition.

**Tests.** `tests/cli/test_file_identity.py`: `test_second_directory_does_not_overwrite_a_file_with_the_same_name` and the four after it.

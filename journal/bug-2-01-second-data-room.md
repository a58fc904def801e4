# A second data room overwrote the first client's contract

**Found by** an independent tester of the clients (a model).

**How it showed.** `cd acme; load --documents . --metadata client=acme`, and then the same in `globex`, exited with 0. Both rooms had an
`nda.txt`, and Acme's was gone.

**Cause.** A relative ID was taken for the identity of a file, although it does not record its directory. Nothing else about the file was stored.

**Fix.** `load` stores a digest of the host name and the canonical path in `document_source`. The gateway compares it under the document's lock,
and refuses another source unless the load has `--amend`.

| Option | Verdict |
|---|---|
| Refuse if the text differs | Not built. Every amendment has another text, and contracts from one template have almost the same. |
| Refuse if a named field changes | Used only for documents without a source. It misses a load without metadata, and refuses `--metadata review=open`. |
| Store the inode | Not built. Editors and converters replace the file. |
| Store the path itself | Not built. It shows the writer's directories to every reader. The digest lets a reader only confirm a guess. |
| Store the second file under its absolute path | Not built. After a directory has moved, every contract would silently exist twice. |
| **Store a digest in the metadata** | Chosen. Backups, `list` and `load` keep it, and no format changes. The host name separates containers that mount different rooms at one path. |

**Cost.** Each passage has 58 more bytes of metadata, which readers see. A moved directory or another host needs `--amend` once.

**Still open.** A document that a release stored has no source, and has to stay amendable by the command that amended it before. A file of another
room that changes no metadata field sends exactly that request, so it still overwrites such a document. One reload from the original directory
records the source. A file that is replaced at the same path is an amendment by definition.

**Tests.** `tests/cli/test_file_identity.py`: `test_second_directory_does_not_overwrite_a_file_with_the_same_name` and the three after it.
`test_document_without_a_source_survives_another_file_without_metadata` is expected to fail.

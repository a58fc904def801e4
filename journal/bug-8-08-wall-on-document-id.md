# A second ID took a contract outside a wall on `document`

**Found by** a second independent tester of the clients (a model).

**How it showed.** A key had `--deny document=merger.txt`. A load from the parent directory stored `contracts/merger.txt`, which the key could read.

**Cause.** The check for duplicates skipped the field `document`, because it always differs.

**Fix.** A possible duplicate or a copy is refused if some key's wall hides the stored ID and not the new one. A document with a similar path but
another source is another file, and is compared only by its text. No metadata can satisfy this check, so `--allow-wall-removal` is the way out.

**Cost.** A new contract from the template of such a document needs that flag.

**Test.** `test_copy_does_not_leave_a_wall_on_the_document_id` in `tests/cli/test_file_identity.py`.

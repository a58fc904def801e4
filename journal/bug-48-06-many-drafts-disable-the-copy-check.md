# Bug 48.6: 16 drafts disabled the copy check of an amendment

**Found by** an independent tester of the clients (a model).

**How it showed.** A visible file was overwritten with a walled contract. `load` refused it beside 15 stored drafts, and accepted it beside 16.

**Cause.** With 16 drafts, all passages are standard. The lists of their documents are incomplete, so the amended document was assumed to have them too.

**Fix.** The gateway reads the digests of the amended document's own passages. If it has less than half of the file's, the file is compared like a new one.

**Cost.** One more listing on each shard for a group of lines that amends files.

**Test.** `test_amendment_does_not_copy_a_contract_with_many_drafts_outside_its_wall` in `tests/cli/test_file_identity.py`, which failed before.

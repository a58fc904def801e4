# Bug 26.2: an upgrade step brought deleted contracts back

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The changelog told operators to load each directory once more, so that its documents get a source. A contract that had been
deleted through the API, but whose file was still there, was stored again without its wall's field. A redaction was overwritten.

**Cause.** The step prescribed a full write for a change of bookkeeping. `load` did what it always does.

**Fix.** The step is gone, and so is that advice in the manual. The first amendment of such a document needs `--amend` instead. A mode of `load`
that only records sources would have been a new feature.

**Test.** The fault was in the instructions, so it has no test of its own. The finder's control upgrades without the step, and its answers are
unchanged. `test_released_documents_can_be_amended_and_deleted` covers the amendment.

# Bug 414: `--only-missing` confused the passage `x` with the document `x`

**Found by** an independent tester (a model).

**How it showed.** The deleted passage `x` was withheld because the unrelated document `x` had new metadata, and the reverse.

**Cause.** Both have one routing key. It alone named the row with the last change of metadata, and the documents that a batch skips.

**Fix.** From cluster version 2 on, writes and the steps of updates have `separates_plain_passages`. Each kind then has a row of its own, and is skipped by itself. A restore also reads the
shared row of earlier entries, which does not say whose change it records.

The footprint of a log entry accepts only fields that it knows, so it now lists this one, and `records_refusals`, without which no put or bulk write had a footprint.

**Cost.** One more read for each restored passage. A change under cluster version 1 still withholds both.

**Tests.** `test_passage_and_document_with_one_id_are_independent` in `tests/backup/test_only_missing_rules.py`, and `EntryFootprint.is_local_for_an_ordinary_write_of_cluster_version_2`.

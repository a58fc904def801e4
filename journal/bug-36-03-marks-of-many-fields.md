# Bug 36.3: an update with very many field names stalled shard 0

**Found by** an independent tester of the fixes for documents (a model). The fix of [33.6](bug-33-06-partly-updated-document.md) had caused it, and
no release has it.

**How it showed.** An update that removed 20,000 fields from 500 documents got a 503 after 96 s, and other clients' puts got a 429 meanwhile.

**Cause.** The row of each document held the hash of every field twice, and building those lists took quadratic time.

**Fix.** One list was only tested for being empty, and is now a flag. The mark's list has at most 128 hashes. Beyond that, the mark covers all
fields.

**Cost.** After a failed update of more than 128 fields, a partly written document is unreadable if its passages differ in any field.

**Test.** `test_update_of_very_many_fields_has_small_marks` in `tests/api/test_filter_marks.py`.

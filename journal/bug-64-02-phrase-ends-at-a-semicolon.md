# Bug 64.2: a phrase was missed after a semicolon at the end of a cell's line

**Found by** an independent tester of the fixes for phrases and filters (a model).

**How it showed.** `contains` missed `Licensor; provided that` and `Acme Holdings, Inc. and its affiliates` where a PDF table wrapped after the punctuation.

**Cause.** The fix of [bug 54.2](bug-54-02-tables-are-reordered.md) ended a column's paragraph at all such punctuation, unless another column wrapped there.

**Fix.** The paragraph also continues if the line directly below starts with a lowercase letter.

**Cost.** None was seen. With the fix of [bug 64.3](bug-64-03-closing-mark-hides-the-end-of-a-cell.md), the PDFs of bug 54.2 still have 3 false matches
and the 211 of its open case. They miss 1,001 phrases across punctuation instead of 1,037, and 3,672 sentences instead of 3,671.

**Test.** `test_phrase_continues_after_punctuation_before_a_lowercase_letter`, which fails without the fix.

# Bug 64.3: a phrase continued into the cell below after a closing mark

**Found by** an independent tester of the fixes for phrases and filters (a model).

**How it showed.** `premises rent is payable` matched across two rows, the first of which ended with `the "Premises."`.

**Cause.** The fix of [bug 54.2](bug-54-02-tables-are-reordered.md) looked for punctuation only in a line's last byte.

**Fix.** It skips closing brackets and quotation marks. [Bug 64.2](bug-64-02-phrase-ends-at-a-semicolon.md) has the cost.

**Test.** `test_phrase_ends_with_a_sentence_before_closing_marks`, which fails without the fix.

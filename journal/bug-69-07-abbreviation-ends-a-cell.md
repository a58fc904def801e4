# Bug 69.7: a phrase is missed after an abbreviation in brackets at the end of a cell's line (open)

**Found by** an independent tester of the fixes for loading (a model).

**How it shows.** `contains` misses `Acme Holdings (U.K.) Limited` if a table's cell wraps after the bracket. The releases miss it too.

**Cause.** Since the fix of [bug 64.3](bug-64-03-closing-mark-hides-the-end-of-a-cell.md), a full stop before a closing mark may end a row.

**Why it is open.** A cell may as well end with `(U.K.)`, and the next begin with a capital, so the text does not decide. Undoing that fix would bring
back false matches after every cell that ends with a quoted term, which is the more common form in contracts.

**Test.** `test_phrase_continues_after_an_abbreviation_before_a_capital` is expected to fail.

# Bug 38.7: the search box misread dashes

**Found by** an independent tester of the clients and packages (a model).

| How it showed | Cause | Fix |
|---|---|---|
| The pasted `Supplier —including its affiliates— shall` excluded "including". No release did that. | Every typographic dash before a word was a minus sign. | It is none if the next such dash ends a word. |
| `"as is",-software` lost its exclusion, and `-lease,-license` excluded one phrase. | The fix of bug 35.6 covered only quotations. | An excluded word may also follow a comma or a semicolon, except in `100,-EUR` and after an em dash. |

**Cost.** None.

**Test.** `test_reads_typographic_dashes_and_quotation_marks` in `tests/dashboard/test_dashboard_consistency.py`.

# Bug 31.15: the search box still dropped quotations

**Found by** an independent tester of the text fixes (a model). No release had the bug.

**How it showed.** `« force majeure »(art. 5)` had no phrase. `« a »,« b »`, `„a“„b“` and `"a",-"b"` lost their second condition.

**Cause.** After the fix of [bug 31.8](bug-31-08-dashboard-quotations.md), a `»` between a space and a bracket opened an inner quotation. That fix did
not cover the other three forms.

**Fix.** The partner of the opening mark always closes. A quotation may follow `“`, an `«` may have its space, and a dash may follow a comma.

**Cost.** None.

**Test.** `test_reads_typographic_dashes_and_quotation_marks` in `tests/dashboard/test_dashboard_consistency.py`.

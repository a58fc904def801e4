# Bug 43.4: the search box excluded words of pasted text

**Found by** an independent tester of the fixes for documents (a model). No release had the bug.

**How it showed.** `5%,-10%`, `100-200,-EUR`, `—if asked—?`, `pay —including tax.` and `–including 2020–2021 affiliates–` each excluded a word.

**Cause.** Every dash after a space, a bracket or a separator was a minus sign, with a list of exceptions. The list of bug 38.7 was incomplete.

**Fix.** Two rules replace the exceptions. An excluded word follows a space, or another condition and a separator. A typographic dash counts only
in the exclusions that end the query.

**Rejected.** Accepting only `-`, as `183e2a3` does, would bring back bug 2.19: `termination –breach` would search for "breach".

**Cost.** `–breach termination`, `rent,-lease` and `(-lease)` exclude nothing, as in `183e2a3`. The existing case `rent –lease –license non–compete` now
expects no exclusion.

**Test.** `test_reads_typographic_dashes_and_quotation_marks` in `tests/dashboard/test_dashboard_consistency.py`.

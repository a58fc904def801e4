# Bug 57.3: a negative decimal cancels the typographic exclusions before it

**Found by** an independent tester of the fixes for erasures and loads (a model).

**How it shows.** In the search box, `rent –lease –10.2` and `rent –lease –v2.0` exclude nothing, not even `lease`.

**Cause.** A typographic dash counts only in the exclusions that end the query. Since the fix of bug 54.4, `–10.2` is plain text, so `–lease`
does not end the query.

**Still open.** No fix was built, because both candidates guess. Reading `–10.2` as an exclusion brings back bug 54.4. Allowing it after the
exclusions makes the pasted text `margins of −1, −0.5` exclude `1`, which hides passages. Hyphens, as in `rent -lease -10.2`, exclude both words.

**Test.** `test_typographic_dash_excludes_a_word_before_a_negative_decimal` in `tests/dashboard/test_dashboard_consistency.py` is expected to fail.

# Bug 57.3: a negative decimal cancels the typographic exclusions before it

**Found by** an independent tester of the fixes for erasures and loads (a model).

**How it showed.** In the search box, `rent –lease –10.2` and `rent –lease –v2.0` excluded nothing, not even `lease`.

**Cause.** A typographic dash counts only in the exclusions that end the query. Since the fix of bug 54.4, `–10.2` is plain text, so `–lease`
did not end the query.

**Fix.** A decimal may stand among those exclusions if an earlier one starts with a letter or a quotation mark. The decimal stays plain text.

**Rejected.** Reading `–10.2` as an exclusion brings back bug 54.4. Allowing it after every exclusion makes the pasted text `margins of −1, −0.5`
exclude `1`, which hides passages.

**Cost.** Pasted text that ends like `the rate —LIBOR −0.25` excludes `LIBOR`, as `the rate —LIBOR −1` already did. The page names the exclusion.
Excluding a decimal still takes a hyphen, and so does excluding a number before one, as in `rent -2019 -10.2`.

**Test.** `test_typographic_dash_excludes_a_word_before_a_negative_decimal` in `tests/dashboard/test_dashboard_consistency.py`, which failed before.

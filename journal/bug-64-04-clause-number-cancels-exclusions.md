# Bug 64.4: a clause number cancelled the typographic exclusions before it

**Found by** an independent tester of the fixes for phrases and filters (a model).

**How it showed.** In the search box, `rent –lease –10.2(b)` excluded nothing. Nor did a query that ended with `–10.2%` or `–1,000`.

**Cause.** The fix of [bug 57.3](bug-57-03-decimal-cancels-exclusions.md) skipped only plain decimals.

**Fix.** It also skips numbers with commas, letters, a percent sign or parentheses. They stay plain text.

**Test.** `test_typographic_dash_excludes_a_word_before_a_negative_decimal`, whose new cases failed before the fix.

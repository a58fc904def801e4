# Bug 38.6: an uppercase clause was cut at a cross-reference

**Found by** an independent tester of the clients and packages (a model).

**How it showed.** A passage ended between `UNDER SECTION` and `8.2 AND ITS`.

**Cause.** Uppercase lines after a heading or a short numbered line count as headings, and the checks for a cross-reference did not apply after a heading.

**Fix.** They also apply between two uppercase lines of one paragraph. [Bug 38.1](bug-38-01-double-spaced-sentences.md) describes the comparison.

**Cost.** An uppercase heading directly below one that ends with a word such as `SCHEDULE` starts no passage.

**Test.** `test_uppercase_clause_stays_whole_at_a_reference` in `tests/cli/test_converted_files.py`.

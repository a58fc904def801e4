# Bug 8.13: the guard of a delete missed a spelling

**Found by** an independent tester of the clients (a model).

**How it showed.** A delete of `party=acme` and `party=globex` left `["acme", "Globex"]` without a refusal.

**Cause.** The guard looked for passages that have none of the field's operands, and `acme` is one.

**Fix.** It checks each condition by itself, except those that another implies.

**Cost.** One more listing for each such condition.

**Test.** `test_a_delete_is_refused_if_one_of_two_conditions_misses_a_spelling` in `tests/api/test_dates.py`.

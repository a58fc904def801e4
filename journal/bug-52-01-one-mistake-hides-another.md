# Bug 52.1: a refused delete named only its first mistake

**Found by** an independent tester of searches and access control (a model).

**How it showed.** A delete by `amount<2000` and `client!=Acme` was refused only for its bound. The confirmed request also deleted the passages of `acme`.

**Cause.** The check stopped at the first mistake, while a confirmation accepts all. That became likely with the check of bounds for
[42.3](bug-42-03-months-without-a-zero.md), which also refuses correct filters.

**Fix.** The refusal names every mistake.

**Cost.** A refused request makes as many checks as an accepted one.

**Test.** `test_a_refusal_names_every_mistake_that_a_confirmation_would_accept` in `tests/api/test_dates.py`.

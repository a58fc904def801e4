# Bug 19.1: a repeated document request undoes later writes beyond its first group

**Found by** an independent tester of the clients (a model).

**How it shows.** A document request of over 500 lines or 8 MiB is interrupted and repeated, as `load` does by itself. Documents that it had not
reached are written over later amendments. A deleted one returns without the fields that its line omits, such as a wall's.

**Cause**, as read in the code. `write_groups` records a group only when it begins, so a repetition takes the other groups for new work.

**Open.** No fix has been attempted.

**Test.** `test_repetition_keeps_a_later_delete_in_a_group_that_it_had_not_reached` in `tests/api/test_open_document_bugs.py`, an expected
failure.

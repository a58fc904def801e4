# Bug 31.5: the last page of 65,536 collapsed hits got a 400

**Found by** an independent tester of the search path (a model).

**Cause.** A node returned at most 65,536 hits. A full reply does not show that the node has no more, so the last page counted as beyond the limit.

**Fix.** A scan may ask for one hit more.

**Cost.** None.

**Test.** `test_collapse_by_field_pages_through_the_maximum_number_of_hits` in `tests/search/test_collapse_and_paging.py`.

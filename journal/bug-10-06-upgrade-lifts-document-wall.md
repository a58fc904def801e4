# Bug 10.6: an upgrade lifted a wall on `document`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On `5c69bda`, `allow document!=Müller.txt` hid the document whose ID is in NFD. After the upgrade the key read it. A
`deny` of `41f7d39` on a number of 23 digits missed passages that were written later.

**Cause.** That of [bug 3.19](bug-3-19-stored-allow-widens.md). Later releases compare `document` by its bytes, and do not round numbers.

**Fix.** In a key of `5c69bda` or earlier, an exclusion on `document` compares folded text. A denied double beyond 64 bits hides every
number that rounds to it.

**Cost.** Such a key also loses documents whose IDs differ from the excluded one only in case or punctuation.

**Test.** `tests/compatibility/test_released_walls.py` and `ReleasedFilterTest.a_wall_of_version_1_hides_the_values_that_it_rounded`.

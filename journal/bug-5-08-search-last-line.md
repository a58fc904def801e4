# Bug 5.8: the last line of `search` did not say that the answer was partial

**Found by** an independent tester of the clients (a model).

**How it showed.** A script that looked for `partial: true` in the last line never found it.

**Cause and fix.** The excluded shards were printed after the summary. They come before it.

**Test.** `test_last_line_of_a_search_says_that_it_is_partial` in `tests/cli/test_exit_codes.py`, which failed before the fix.

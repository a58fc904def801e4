# Bug 62.5: a file name that is not UTF-8 was reported as invalid JSON

**Found by** an independent tester of the clients (a model).

**How it showed.** `load --documents` refused such a text file with "invalid JSON at byte 15: the text is not valid UTF-8; expected JSON Lines".

**Cause.** `load` put the path into the line's `id` unchecked, and printed the gateway's message about that line.

**Fix.** `load` validates the IDs first, and says that the path is no valid ID.

**Cost.** None that matters. This was not timed.

**Test.** `test_file_name_that_is_not_utf8_is_named_as_the_cause` in `tests/cli/test_load_failures.py`.

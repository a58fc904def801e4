# Bug 19.2: the pages of a document read mix two versions

**Found by** an independent tester of the clients (a model).

**How it shows.** A document of over 1,000 passages is amended while `driftless document` or `get_document` reads it. The result mixes both
versions.

**Cause**, as read in the code. The fix of bug 13.6 covers one page. `next_start` names no version, and no client compares its pages.

**Open.** No fix has been attempted.

**Test.** `test_document_command_prints_one_version_of_a_long_document` in `tests/api/test_open_document_bugs.py`, an expected failure.

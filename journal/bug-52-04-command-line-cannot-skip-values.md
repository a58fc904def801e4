# Bug 52.4: the command line had no way out of a refused range

**Found by** an independent tester of searches and access control (a model).

**How it showed.** Since [48.3](bug-48-03-range-skips-formatted-amounts.md), one stored `"60 days"` failed `count --filter 'days>=5'`.

**Cause.** Only the API had `skip_unreadable`.

**Fix.** The commands with `--filter` take `--skip-unreadable`, and the error names it.

**Cost.** None.

**Test.** `test_a_range_skips_no_formatted_amount` in `tests/api/test_dates.py`.

# Bug 57.1: the load of a quoted CSV file starved beside other loads

**Found by** an independent tester of the fixes for erasures and loads (a model).

**How it showed.** Beside eight clients that kept sending batches with possible duplicates, `load` of a 6 MB file of quoted CSV failed after
70 s with "exceed their memory budget". Nothing was lost.

**Cause.** The fix of bug 54.5 counted JSON strings by their quotation marks, including the escaped ones inside a text. The request was charged
the maximum of 384 MiB, and smaller requests kept overtaking it.

**Fix.** The count skips escape sequences. A request now overtakes a waiting one only while it and the running small requests fit into a
quarter of the budget, or if it needs at most 1/256 of the budget, as a plain search does. The same load takes 1.6 s.

**Cost.** On a saturated route, a request can wait behind an older one although it would fit.

**Failed attempts.** With only the corrected count, a file of four million short lines, whose estimate is really large, failed in the same way.
It now takes 7.9 s. Protecting only waiters that need over a quarter of the budget left the CSV file starving beside four other `load` commands.

**Test.** `counts_strings_and_not_the_escaped_quotes_in_them` and `small_requests_leave_room_for_an_older_large_request`
in `tests/unit/gateway/request_limits_test.cpp`, which failed before.

**Measured cost.** An independent tester (a model) sent documents of 300 KB beside 48 to 64 clients with documents of 5 MB. In four pairs of runs, their median rose from
between 0.7 and 1.1 s to between 5.1 and 6.1 s. None was refused, and documents of 100 KB were not delayed.

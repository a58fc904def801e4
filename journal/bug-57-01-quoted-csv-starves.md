# Bug 57.1: the load of a quoted CSV file starved beside other loads

**Found by** an independent tester of the fixes for erasures and loads (a model).

**How it showed.** Beside eight clients that kept sending batches with possible duplicates, `load` of a 6 MB file of quoted CSV failed after
70 s with "exceed their memory budget". Nothing was lost.

**Cause.** The fix of bug 54.5 counted JSON strings by their quotation marks, including the escaped ones inside a text. The request was charged
the maximum of 384 MiB, and smaller requests kept overtaking it.

**Fix.** The count skips escape sequences. The same load takes 2.2 s.

**Cost.** None.

**Test.** `counts_strings_and_not_the_escaped_quotes_in_them` in `tests/unit/gateway/request_limits_test.cpp`, which failed before.

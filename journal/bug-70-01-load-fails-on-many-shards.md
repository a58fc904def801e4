# Bug 70.1: a load of text files failed on an idle cluster with 400 shards

**Found by** an independent tester of large clusters (a model). No release had the bug.

**How it showed.** `load --documents` of 3,000 files exited with 1 after 2,111 of them, because the gateway's memory budget was exceeded. With four
shards it took 3 s.

**Cause.** Since the fix of [bug 48.1](bug-48-01-converted-file-leaves-its-wall.md), a file has hundreds of possible duplicates, which every shard looks up.
A request also grows with the shard count, to 32 MiB. The first one filled the budget for over 60 s, after which `load` gave up the 429s of the second.

**Fix.** A request has at most 50,000 possible duplicates, and those in flight 200,000. They are charged a fifth of the budget.

**Cost.** The load is still much slower than in `183e2a3`. The finder's script, with 400 shards on six nodes and four cores, now passes in 327 s, where
that release needs 16 s (one run each). That includes the check of [bug 62.2](bug-62-02-copy-in-a-concurrent-request.md), which looks the names up again.

**Test.** `test_possible_duplicates_are_limited_in_a_request_and_in_flight`, which failed before the fix with 457,200 in flight.

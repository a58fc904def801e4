# Bug 73.2: a copy overtook the walled file before it in the same load

**Found by** an independent tester of the fixes for loading (a model).

**How it showed.** A walled file and a visible one, 200 files later, had the same new text. The load succeeded, and the walled key saw that text.
With `--concurrency 1`, the copy was refused.

**Cause.** Within each phase of [bug 62.2](bug-62-02-copy-in-a-concurrent-request.md), requests still ran concurrently, and each compares its files only
with stored texts. The smaller requests of [bug 70.1](bug-70-01-load-fails-on-many-shards.md) made that more likely on large clusters.

**Fix.** A request that writes text files waits for all earlier requests. The check before the writes, and JSON Lines, stay concurrent.

**Cost.** Large loads of text files are slower. 300 files took 3.8 to 4.1 s under 0.2.0, against 0.34 to 0.40 s under 0.1.2.

**Test.** `test_copy_is_compared_with_an_earlier_file_whose_request_is_slow`, which failed before the fix.

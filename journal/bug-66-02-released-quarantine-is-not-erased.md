# Bug 66.2: no erasure removes a release's `database.corrupt` (open)

**Found by** the developer (a model) who fixed bug 66.1.

**How it shows.** After an upgrade, every erasure names such a directory and waits for the operator. Promises E3 and E4 say that it is erased by itself.

**Cause.** The fix of bug 66.1 keeps it, because nothing shows that it has no fork.

**Why it is open.** Two attempts compared its logs with the recorded recoveries, and each erased the only copy of a write in some case (bugs 58.3, 66.1
and 68.1). That was worse than an erasure that reports what it has left.

**Test.** `test_unforked_quarantine_of_a_release_is_erased` is expected to fail.

# Bug 14.5: messages inside a 200 had no audit record

**Found by** an independent tester of access control (a model), in the fix of bug 3.13.

**How it showed.** A dry run's `refusal` quoted a stored value, and a document line's 409 named another document. The audit log had neither.

**Cause.** The router records only the message of a response with a status of 400 or more.

**Fix.** A dry run records its `refusal`. Bulk and document writes record the distinct messages of their failed lines in `line_errors`, which is split
over several lines as a long list of IDs is.

**Cost.** The log grows by those messages, and no erasure reaches it.

**Tests.** The two `test_line_repeats_...` tests in `tests/security/test_audit_log.py`. The tester also noticed that no test would catch a read that
is answered before its sync, because all reads followed a failed sync. `test_every_read_except_a_search_waits_for_its_sync` starts each from a
healthy log.

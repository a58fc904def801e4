# Bug 26.6: an erasure missed a node's edited data directory

**Found by** an independent tester of the operator's tools (a model).

This is an effect of [bug 30.6](bug-30-06-tls-migration-drops-edits.md), whose entry has the cause, the fix and the tests.

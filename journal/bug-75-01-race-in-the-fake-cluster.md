# Bug 75.1: a data race in the gateway tests' fake cluster

**Found by** ThreadSanitizer, in a run at a load average above 100.

**How it showed.** `FakeCluster::copy_state` read a node's behavior while the event loop wrote it for a late request. No product code is involved.

**Cause.** The copy held only the mutex of the scans, and the loop only its own.

**Fix.** The copy holds both, as `update` does.

**Test.** `SearchTest` under ThreadSanitizer reported it. The race depends on timing, so no test shows it reliably.

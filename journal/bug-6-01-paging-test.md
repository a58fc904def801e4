# Bug 6.1: the paging test got a partial answer under load

**Found by** a run of the unit tests under AddressSanitizer. Commit `46b5626` then made the test's workload lighter.

**Cause.** All 30 fake nodes scanned on the one event loop that also answered their pings. When that loop was a second behind, every node had been
silent for a second, which is the definition of `unreachable`. With the workload restored, running only that thread at nice 19 beside three busy
processes gave the same failure, in one run of one. The gateway's own stalls ([bug 4.10](bug-4-10-healthy-shards.md)) could have the same effect.

**Fix.** The workload is restored, and no assertion or timeout has changed. The fake nodes run their requests on a worker thread and answer pings on
the loop, as real nodes do. With that worker starved in the same way, the test took 38 s and passed.

The two other gateway tests that had failed once were not identified. They use the same fake nodes.

**Test.** `tests/unit/gateway/paging_test.cpp`.

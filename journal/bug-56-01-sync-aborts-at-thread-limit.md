# Bug 56.1: at the limit on threads, one put aborted every node of its shard

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** All three nodes ended with `std::system_error`, and the put got a 503.

**Cause.** Since `7b28757c`, each sync of `published` starts a thread, and nothing caught the failure to start one.

**Fix.** If no thread starts, the caller syncs the file itself, after the log. No other `std::async` of a server lacks that fallback.

**Cost.** At the limit, the two syncs of a write do not overlap.

**Test.** `test_nodes_accept_writes_at_the_limit_on_threads` in `tests/deployment/test_dns.py`.

# Bug 4.15: a process aborted at its limit on descriptors or threads

**Found by** an independent reviewer of the design (a model), and an independent tester who tried other products' published failures (a model).

**How it showed.** 1,100 silent connections to a TLS gateway took all of its 1,024 descriptors, so searches got a 503, and the first put
aborted the process. A gateway at its limit on threads aborted when it reconnected to a DNS name.

**Cause.** A connection counted toward the limit only after its handshake. Asio opens a loop's descriptors on first use, and each DNS lookup
starts a thread. Both throw, and nothing caught that.

**Fix.** Each listener closes its oldest unfinished handshake beyond a sixteenth of the descriptors. A loop opens its descriptors when it is
constructed. Each place that starts a thread in a running server handles the failure:

- A lookup fails like any other, so the name keeps its last addresses.
- A parallel loop runs on the calling thread until its shared pool can start.
- A controller resigns the tenure, and campaigns again.
- A node that reopens its database after a storage failure tries again later.

RocksDB also starts threads while it opens a database, which this fix does not cover. That needs a storage failure and a limit that leaves
room for all of the node's own threads but not for those, and was not reproduced.

**Cost.** With a limit of 1,024 files, a port has at most 64 handshakes in progress. With a limit of 256, the remaining quarter no
longer held a gateway's own descriptors, which `test_idle_connections_yield_their_descriptors` showed. A gateway keeps 256 for itself, or half
of a limit below 512.

**Tests.** `tests/deployment/test_descriptor_limit.py`, and `test_processes_survive_the_limit_on_threads` in `tests/deployment/test_dns.py`.
All four failed before the fix.

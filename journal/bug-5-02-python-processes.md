# Bug 5.2: the Python client hung a process pool or a forked child

**Found by** an independent tester of the clients (a model).

**How it showed.** A `RequestError` in a pool's worker made the pool wait for ever. A child that was forked while other threads used TLS
hung in its first handshake.

**Cause.** Four exceptions could not be unpickled, which ends the pool's result thread. The child inherited a lock that another thread held
inside OpenSSL.

**Fix.** The exceptions' base class pickles without calling `__init__`. Every call that the client makes into OpenSSL holds a lock that
`fork` takes too. A lock around `SSLSocket`'s calls would have made `fork` and the other threads wait for the network, so the client runs TLS
on memory buffers, and transfers the bytes outside the lock. Other code in the process that uses OpenSSL is not covered.

**Cost.** The threads of one process encrypt one after another, in pieces of 64 KiB. The time was not measured.

**Tests.** `test_errors_can_leave_a_process_pool` and `test_fork_copies_no_lock_of_the_tls_library` in
`tests/client/test_client_connections.py`, which failed before the fix. The second stands in a lock of its own for OpenSSL's, so that it is
deterministic.

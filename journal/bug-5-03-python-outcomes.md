# Bug 5.3: the Python client reported a refusal as unknown, and did not halve a batch

**Found by** an independent tester of the clients (a model).

**How it showed.** After nginx had closed an idle connection, a 412 became an `UnknownOutcomeError`. Over TLS, a batch that HAProxy refused
with 413 was repeated whole.

**Cause.** The client sent the write on the closed connection, and counted that as an attempt. A send on a closed TLS connection raises an
error that the client did not take as a reason to read the early response.

**Fix.** The client discards an idle connection that has input or is closed. With the TLS socket of bug 5.2, a failed send raises the same
error as without TLS. A connection that closes while a request is on its way still gives an unknown outcome, which it is.

**Cost.** Two more system calls for each request.

**Tests.** `test_refusal_after_an_idle_period_is_a_known_outcome` and `test_batch_is_halved_if_the_server_closes_before_reading_it` in
`tests/client/test_client_connections.py`, which failed before the fix.

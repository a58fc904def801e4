# Bug 31.7: a client that paused in a large reply was reset

**Found by** an independent tester of the reported faults (a model).

**How it showed.** A client that read nothing of a reply of 2 MB for 15 s lost its connection. The manual allows that only while memory is short.

**Cause.** Every socket had a `TCP_USER_TIMEOUT` of 10 s, which is meant for RPC peers. Linux also applies it while the receiver's window is closed.

**Fix.** The HTTP server turns it off. Its own timeouts remain: 10 minutes for a response, or 2 s while memory is short.

**Cost.** The connection of a client whose machine has vanished stays open for up to 10 minutes.

**Test.** `test_client_may_pause_while_it_receives_a_response` in `tests/deployment/test_connections.py`.

# An interrupted Python write kept running

**Found by** a second independent tester of the clients (a model).

**How it showed.** Ctrl-C interrupted `write_passages`, the `except` block deleted one of its passages, and the passage was stored afterwards.

**Cause.** The client closed a connection only after a network error. After any other exception, the traceback kept the socket open.

**Fix.** Every exception resets the connection. The write also counts as abandoned, so it is [cancelled](bug-1-11-abandoned-write.md) before a later one.

**Cost.** One more request before that later write.

**Test.** `tests/client/test_interrupted_writes.py`, without a child.

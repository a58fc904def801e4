# A forked process kept an abandoned write alive

**Found by** a second independent tester of the clients (a model).

**How it showed.** With an idle `multiprocessing.Pool`, a bulk write timed out on a paused gateway. After an acknowledged delete, the gateway resumed
and stored 11,284 of its passages.

**Cause.** The child had inherited the keep-alive socket, so the parent's close sent nothing.

**Fix.** A child closes its copies of the client's sockets right after the fork, which also covers the parent's death. The parent shuts a connection
down before it closes it, which covers a fork in another thread while the connection was being opened.

**Cost.** None that users see.

**Test.** `tests/client/test_interrupted_writes.py`, with a child.

# Bug 908: over HTTPS, an abandoned put revived a deleted passage

## Found by

An independent tester (a model).

## How it showed

A client timed out, sent `close_notify`, and kept its TCP connection open until the server's, as Python's asyncio does. It then deleted the passage.
The put applied after that delete. An abandoned drain likewise undid an undrain.

## Cause

`has_peer_closed()`, which every write and command asks after it has its ticket, only polled for the TCP FIN.

## Fix

The test now also decrypts all input that has reached the machine, and reports a `close_notify` or a fatal alert in it. It serves passages, declarations,
keys, walls and operators' commands alike.

| Option | Outcome |
|---|---|
| Ask the session, which reads during a request | Not built. It has not yet seen the alert after a pause, and does not read behind a pipelined request. |
| Take any unread byte for a close | Not built. Pipelined writes would fail. |
| Post the test to the connection's loop | Not built. Each write would wait for that loop, and the declaration's state machine needs a synchronous test. |
| **Peek at the socket and decrypt, under a mutex** | Chosen. The bytes stay in the kernel, which wakes the reader and limits the memory. |

A read now waits for readiness and then takes the bytes under that mutex. Asio's own read would hold them where no other thread can find them.

## Cost

One `ioctl` for each attempt of a write over HTTPS, and an uncontended mutex for each TLS read and write. A read that waits calls `epoll_ctl` instead of a failing `recv`.

## Tests

`tests/security/test_abandoned_tls_requests.py`: a put, also with pipelined requests before the alert, a drain, a declaration and a wall.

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

That is no measurable cost. One shard with 200,000 passages, TLS and a key ran 3,000 mixed searches/s on eight exclusive cores of an Emerald Rapids virtual machine, in four alternated runs of 5 s.
The fixed builds refused 0.01% to 0.05%, for [bug 106](bug-106-ambiguous-bounds.md). The answers were not checked.

| Build | Gateway, µs a search | Node | p99, ms |
|---|---|---|---|
| 0.3.0 | 582, 616, 564, 595 | 418, 439, 451, 464 | 6.1, 6.6, 10.3, 40.0 |
| With the fix | 544, 643, 567, 605 | 380, 458, 451, 443 | 6.0, 9.9, 7.1, 11.4 |
| The same with Asio's own read, and no mutex for it | 574, 580, 578, 614 | 412, 475, 472, 501 | 6.5, 7.2, 17.5, 13.3 |

## Tests

`tests/security/test_abandoned_tls_requests.py`: a put, also with pipelined requests before the alert, a drain, a declaration and a wall.

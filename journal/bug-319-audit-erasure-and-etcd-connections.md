# Bug 319: lost audit lines, traces after an erasure, and open connections to etcd

**Found by** reviewers (models), in the manual's caveats. All three triggers remain.

## A power loss drops the latest audit lines of searches

**Cause.** A search is answered once its line is written. The sync starts within 20 ms.

**Fix tried.** Both search routes waited for a group commit, like every other request. Each build ran one shard with 20,000 passages on 4 shared cores, at 1,500 searches/s, in three
alternating runs of 8 s. In the second series, another process wrote and synced 256 MiB to the same disk, with pauses of 1 s. Other builds and tests used that disk throughout.

| Disk | Answer after | Median, ms | p99, ms | Gateway CPU per search, µs |
|---|---|---|---|---|
| No added load | The write | 2.0, 1.5, 1.5 | 17, 20, 4 | 461, 530, 537 |
| No added load | The sync | 4.8, 3.0, 3.5 | 156, 14, 23 | 614, 722, 548 |
| With the writer | The write | 2.8, 2.8, 4.2 | 27, 20, 76 | 439, 481, 494 |
| With the writer | The sync | 6.7, 9.6, 8.2 | 131, 139, 150 | 533, 541, 528 |

The sync made the median 2 to 3.5 times as long. It put p99 above the promised 50 ms in four of six runs, against one without it, so it was not kept. Syncing an intent while the search runs would hide only the search's
own 2 ms. Sending the line to another machine's memory would avoid the disk, but not a power loss of both, and was not built.

## An erasure leaves words in the model and IDs in the audit log

No fix keeps the other promises. A model's vectors never change, because every stored vector and every backup depends on them. Removing a word's row is therefore a new model, which is the documented upgrade.
The audit log must name the IDs that each request has returned or changed, and Driftless must never delete its files, which operators also move elsewhere. Hashes of the IDs would break the first
promise, and still confirm a guess.

## A revoked certificate keeps its open connections to etcd

Those connections end in etcd, and no Driftless process is part of them. etcd 3.4.23 checks its revocation list in the handshake. Its `--help` has no limit on a connection's age, and its keepalive flags close
only unresponsive connections. Only a restart of each member ends them, which is a step of the documented procedure.

**Tests.** `test_search_is_not_answered_before_its_audit_line_is_durable` is an expected failure.

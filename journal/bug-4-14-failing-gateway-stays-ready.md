# Bug 4.14: nothing showed a gateway's failing disk, or that no write could commit

**Found by** independent testers (models) of the operator's tools, and of failures that other systems have reported.

**How it showed.** With stalled syncs, gets and puts never returned. With a full disk, they got a 503. In both cases `/readyz` answered 200,
and no alert fired. With the nodes cut off from each other, every write failed, and `status` showed a healthy cluster.

**Cause.** The wait for the audit log had no timeout, and nothing read the log's state. A shard's health came only from heartbeats.

**Fix.**

- The audit log writes, syncs and checks its timeouts on three threads of its own. A timeout alone was not enough: the write ran on an event
  loop, and a stalled disk blocks writes too.
- `/readyz` and `DriftlessAuditLogFailing` report a failed write or sync, and a sync that is 3 s late. A gateway that is not ready gets no
  requests, so it tests its recovery with a line of its own.
- A gateway remembers the shards on which its last write timed out. `/v1/cluster`, `status` and `DriftlessShardUnwritable` show them. Measuring
  at the gateway also covers a cut between it and the nodes. An idle cluster shows nothing until a write has failed.

**Cost.** With API keys, a search passes its line to another thread, and waits for the write. The time was not measured. A read gets a 503 if
a sync takes over 3 s.

**Tests.** `test_gateway_refuses_reads_and_is_not_ready_until_its_disk_recovers` in `tests/security/test_audit_log.py`,
`tests/operations/test_write_health.py`, and the last case of `packaging/prometheus/alerts_test.yml`.

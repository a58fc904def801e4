# Bug 3.4: a running request continued after its key's revocation

**Found by** an independent tester of the operator's tools (a model). A delete by filter went on after the revocation had succeeded, and
deleted a passage that was written afterwards.

**Cause.** The key was checked only when the request arrived. The same held for a request without a key that overlapped the first key's creation.

**Fix.** The caller carries a check, which runs at four more points:

- Before the handler starts, since the request may have waited in a queue.
- For each batch, after its write ticket was issued. A change that restricts access ends with a barrier on every shard, so a batch that passed
  the check is applied before the change is acknowledged, or never. A primary refuses a ticket after 10 s, which covers a barrier that fails.
- Before the response leaves. A read gets a 401. A write gets a 503, because part of it may have been applied.
- In the controller, for a change of the keys, so that a revoked administrator cannot leave a new key behind.

Checking between batches alone was not enough: a gateway that is paused between the check and the send delivers its batch later.

A command on nodes, models or erasures whose handler has started is not withdrawn. It returns no passage.

**Cost.** A restriction logs one empty entry on each shard, and takes 10 s while a shard accepts no writes.

**Test.** `tests/security/test_running_requests.py`.

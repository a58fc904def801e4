# The Merkle comparison did not repair

**Found by** independent testers of the operator's tools and of the core (models).

**How it showed.** A node started from intact files with other passages at the same log position. It quarantined its database again and
again, and gave wrong full answers in between. With two replicas, both only logged the difference. One peer at two addresses counted as a
majority.

**Cause.** A difference was reported as corruption of the database, and the rebuild of a database copies every readable shard back. A
difference without a majority had no effect, and one equal peer counted as confirmation, even of five replicas.

**Fix.** A comparison has four results: confirmed, outvoted, disputed and inconclusive. It counts a majority of the voters.

- An outvoted replica leaves its shard, waits for its eviction, hands over its texts, is copied to `database.differing/` and starts empty.
  The node's other replicas keep serving.
- A disputed replica refuses requests until a majority confirms it. The mark is stored, so a restart does not end it. It sends no snapshot
  while a peer differs, because the copy would be a second vote for records that may be wrong.
- Only replicas that serve in the same activated epoch compare. A node with a forked log is never one of them, so it keeps its writes.
- A replica compares as soon as it serves, and when a peer has found a difference from it. After timeouts, the next attempt waits longer.
- Each RPC call names its recipient, so one process cannot answer for two names.

**Cost.** Two replicas that differ stop their shard until the third is back or an operator chooses. A differing replica still answers until
its first comparison, which needs its Merkle tree and so one pass over its records.

**Tests.** `tests/storage/test_differing_replicas.py`, and `AntiEntropy.replicas_of_another_epoch_have_no_vote`.

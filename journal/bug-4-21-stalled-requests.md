# Bug 4.21: requests stalled after a fault

## Revocations after a restore of etcd with 9,000 keys

**Found by** independent testers of operations and of the operator's tools (models). Revocations failed for 24 to 100 s.

**Cause.** The controller wrote each recovered key in a transaction of its own, on the thread that also serves revocations. Each got a new
revision, so all members fetched it again, and rebuilt the union of all walls under the table's lock.

**Fix.** A transaction recovers 100 keys, which keep their revisions. The union of the walls is computed only by a gateway that needs it for a
write, and outside the lock.

**Cost.** The first write after a change of the walls computes that union.

**Test.** `test_restored_etcd_recovers_many_keys_in_few_transactions` in `tests/security/test_key_changes.py`.

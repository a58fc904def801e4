# Bug 4.21: requests stalled after a fault

## Revocations after a restore of etcd with 9,000 keys

**Found by** independent testers of operations and of the operator's tools (models). Revocations failed for 24 to 100 s.

**Cause.** The controller wrote each recovered key in a transaction of its own, on the thread that also serves revocations. Each got a new
revision, so all members fetched it again, and rebuilt the union of all walls under the table's lock.

**Fix.** A transaction recovers 100 keys, which keep their revisions. The union of the walls is computed only by a gateway that needs it for a
write, and outside the lock.

**Cost.** The first write after a change of the walls computes that union.

**Test.** `test_restored_etcd_recovers_many_keys_in_few_transactions` in `tests/security/test_key_changes.py`.

## Clients with a paused gateway

**Found by** an independent tester of the clients (a model). `delete --dry-run` still waited after 150 s, and `write_documents` failed after
120 s without a second attempt.

**Cause.** A dry run had the timeout of a change, 24 hours. The Python client counted `retry_timeout_s` from before its first attempt, which
can take longer than that.

**Fix.** A dry run has a count's timeout of 120 s, in both clients. `retry_timeout_s` starts once every gateway has failed.

**Cost.** A failing call takes longer by its first attempts.

**Tests.** `test_dry_run_gives_up_on_a_paused_gateway` in `tests/cli/test_exit_codes.py`, and
`test_write_is_repeated_after_a_silence_longer_than_the_retry_timeout` in `tests/client/test_client_connections.py`. Both failed before the fix.

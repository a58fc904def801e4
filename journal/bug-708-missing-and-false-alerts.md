# Bug 708: states without an alert, and an alert without a fault

## Found by

An independent tester (a model), with a real Prometheus.

## How it showed

No alert became active while document writes and updates timed out, a migration or restore was stuck, or an etcd member was dead. One invalid search in 200 fired the critical `DriftlessSearchesNotFull`.

## Cause

- A gateway marked a shard only when a batch reached its own deadline. A document write or an update fails earlier, in a read, and a client may leave first.
- The controller's gauges ignored restores, migrations and splits, and it probed etcd's members only if they had zones.
- Every error of a search except overload counted as a failure.

## Fix

- Any write or read of one shard that fails after 3 s or more marks it, whoever gave up. A successful read clears only the mark of a read. That mark lasts 40 s: with 5 minutes, one failed count fired the alert on a healthy cluster. Recording in each kind of write was rejected: the tester listed five sites, and the next would be forgotten.
- Restores, migrations, splits and etcd's members have a gauge and an alert each, since each needs another action. `status` lists the members of etcd.
- A search with a status below 500 counts in `driftless_searches_invalid_total`, outside the objective.

## Cost

The active controller sends one read a second to each member of etcd. A healthy restore or migration of over 15 minutes fires its alert, since clients are refused meanwhile.

## Tests

`tests/operations/test_write_health.py`, `packaging/prometheus/alerts_test.yml`, and assertions in `test_cluster_serves_nothing_until_the_restore_is_resumed` and
`test_migration_waits_for_a_lost_text_until_its_passage_is_deleted`.

Both assertions fail if their gauge is always 0. Nothing checked that a gauge falls again, so both tests now also wait for 0 at the end, and fail if it is always set.

`WriteFailuresTest` checks the lifetimes of the marks on a simulated clock. It fails if a read's mark lasts 5 minutes, or replaces that of a write.

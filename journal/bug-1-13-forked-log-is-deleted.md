# Bug 1.13: a returning node deleted writes that no other replica had

## Found by

An independent tester of the core (a model).

## How it showed

A forked node installed a snapshot in three cases: its branch was the shorter one, 16 recoveries had followed the fork, or the survivor of
a `--lost` had never restarted.

## Cause

A log counted as forked only if it reached the position of a recorded recovery. Only the last 16 were kept, and only the promotion of a
restarted replica was recorded.

## Fix

A record also holds the epoch of the preceding entry, so an entry of any epoch in between is forked, wherever it stands. Every activation
that skips an epoch number is recorded. A record lists the nodes that were absent, and stays until they have been in sync again.

Merging the oldest records would bound the list, but was rejected: after a crash loop, an ordinary outdated node would look forked and
stop the shard.

## Cost

A shard's configuration holds up to 32 records of about 20 bytes, plus those for nodes that never returned.

## Tests

`test_both_branches_of_a_fork_keep_their_writes` in `tests/cluster/test_lost_disks.py`. In `tests/simulator/lost_disk_test.cpp`,
`forked_log_is_kept_after_any_number_of_recoveries` and `shorter_branch_is_kept_after_it_is_declared_lost`; the third case is in
`etcd_restore_test.cpp`.

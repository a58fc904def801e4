# Bug 402: `--merge` failed after a repository restore

**Found by** an independent tester (a model).

**How it showed.** The printed `--merge --revive-keys` always failed. An interruption in the last step left most of 300 shards closed for good.

**Cause.** The gateway finished each shard by sending its own restore state back. That of the first shard has `restored_pack_count`, which makes a change a progress record.

**Fix.** The gateway clears the count. The log entries keep their meaning, so this also opens targets that 0.3.0 has left closed. The message of a closed cluster no longer names a directory.

**Cost.** None.

**Tests.** `test_advised_commands_finish_the_restore_and_add_the_keys` and `test_restore_into_hundreds_of_shards_resumes_after_each_step` in `tests/backup/test_restore_completion.py`.

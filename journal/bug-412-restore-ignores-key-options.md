# Bug 412: `restore` ignored `--revoke-key` and a token

**Found by** an independent tester (a model).

**How it showed.** `--merge --revoke-key` left the key valid. With sign-in and no key, the command never sent the token in `--api-key`.

**Cause.** After a finished restore, only `--revive-keys` installed keys. The command took a cluster for open if `/v1/cluster` was.

**Fix.** `--revoke-key` installs the revocations too. The command probes `/v1/schema`. A first attempt with `/v1/export/keys` failed, because that is also open until the first key exists.

**Cost.** None.

**Tests.** `test_advised_commands_finish_the_restore_and_add_the_keys` and `test_administrator_restores_with_a_token` in `tests/backup/test_restore_completion.py`.

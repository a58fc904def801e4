# `--tls-directory` did not replace exported settings

**Found by** independent testers of the clients and the tools (models).

**How it showed.** With a walled key in `DRIFTLESS_API_KEY`, an administrator's `delete --tls-directory` left the hidden matches. With either variable
of the old cluster exported, the documented restore failed.

**Cause.** The variables filled `--api-key` and `--ca-file`, which take precedence over the directory.

**Fix.** `--tls-directory` disables both variables. The flags still apply, because a gateway's own certificate may have another authority.

**Cost.** A user who combined the directory with `DRIFTLESS_CA_FILE` has to pass `--ca-file`.

**Test.** `test_tls_directory_replaces_the_exported_key_and_authority` in `tests/cli/test_arguments.py`.

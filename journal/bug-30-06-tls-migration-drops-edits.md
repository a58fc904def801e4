# Bug 30.6: the move to internal TLS dropped edited arguments

**Found by** a reader of the code (a model), and reproduced on real processes by its fixer (a model). An independent tester of the operator's
tools (a model) found it too, as bug 26.6, where an erasure then missed a node's edited data directory.

**How it showed.** The first `cluster up` on a cluster of an earlier release silently discarded every edit of an `argv` in `cluster.json`,
although no option had changed. `cluster up --insecure` did so too.

**Cause.** The migration built all command lines anew.

**Fix.** It changes only etcd's URLs, and appends the TLS flags. An edited `--insecure` conflicts with those, so the command refuses before it
stops anything, as in bug 14.4. An earlier release ran as with `--insecure`, so that flag does not count as a changed option.

**Cost.** An edit that names etcd by another address than the one in `cluster.json` keeps its `http://`, and has to be edited again.

**Tests.** `test_migration_to_tls_keeps_edited_arguments` and `test_edited_insecure_argument_needs_the_insecure_flag` in
`tests/operations/test_local_cluster_safety.py`.

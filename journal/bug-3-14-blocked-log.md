# Bug 3.14: a blocked log pipe stopped every revocation

**Found by** an independent tester (a model), who filled the pipe to which the active controller logged.

**Cause.** Each thread wrote its own log lines, so the thread for keys blocked in "API key is revoked". The controller kept its etcd lease, and no
standby took over. Any thread of any server could stop in the same way.

**Fix.** Every server has one thread that writes the log. A caller waits up to 100 ms for its line, and not at all once the writer is behind. Up to
1 MiB is buffered, and further lines are dropped and counted.

spdlog's asynchronous logger was not used: it loses the last lines before an abort, which are the ones that explain it, and its thread is joined at
exit, so a blocked pipe would prevent a shutdown.

**Cost.** One thread, and log lines during a long blockage. The audit log is separate, and drops nothing.

**Test.** `test_revocation_succeeds_while_the_log_of_the_controller_is_blocked` in `tests/security/test_key_changes.py`.

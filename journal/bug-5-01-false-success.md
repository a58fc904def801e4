# Bug 5.1: commands exited with 0 after a failure

**Found by** an independent tester of the clients (a model).

| How it showed | Cause | Fix |
|---|---|---|
| With standard output on a full disk, `search`, `status` and `key create` exited with 0. | Short output stayed in the buffer, whose flush at the exit nobody checked. | Every command flushes and checks it. `key create` says that the secret is lost. |
| `search --json` printed a redirect's page as its answer. | Only statuses from 400 were errors, and the body was printed unread. | A status from 300 is an error for every command, and the body must be JSON. |
| `load` aborted when standard error was on a full disk. | `fmt::print` throws. | All commands write diagnostics through one function that ignores a failure. |

**Cost.** None.

**Tests.** The first three of `tests/cli/test_exit_codes.py`, which failed before the fix.

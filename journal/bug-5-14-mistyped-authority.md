# Bug 5.14: a mistyped `--authority` replaced a machine's certificates

**Found by** an independent tester of the tools (a model).

**How it showed.** `certificates create` made a new authority in the mistyped directory, and overwrote the machine's `ca.crt` and certificate
without a message. After a restart, no other process would have trusted that machine.

**Cause and fix.** The command did not look at its output directory. It refuses, before it creates anything, if that directory trusts another
authority. Removing its `ca.crt` is the way to change the authority on purpose.

**Test.** `test_mistyped_authority_replaces_no_certificate` in `tests/cli/test_exit_codes.py`, which failed before the fix.

# Bug 12.7: an abandoned abort cancelled a later upgrade

**Found by** an independent tester of the fixes of recovery (a model).

**How it showed.** An abort whose client had left got a fresh ticket, and cancelled a later upgrade.

**Cause and fix.** The gateway did not look at the client's connection again. It drops the command if the client has closed when the ticket arrives.
[bug-1-12-delayed-commands.md](bug-1-12-delayed-commands.md) has the details.

**Test.** `tests/operations/test_delayed_commands.py`.

**Simulator.** It does not run the changed code, because it has no gateways.

# Bug 2.14: a backup lacked an acknowledged key

**Found by** an independent tester of client histories (a model), who took the backup through a gateway that was cut off from the controller.

**Cause.** A key without a negative condition restricts nobody, so its creation did not wait for the gateways' leases. But the export of keys
trusts a lease to mean that the table is complete.

**Fix.** Every change takes the same steps, so a lease does mean that. See [bug 3.3](bug-3-03-revoked-key-keeps-working.md).

**Cost.** Every creation needs a majority of the nodes, and waits 4 s for a gateway that has just become unreachable.

**Test.** `test_gateway_without_the_controller_exports_an_acknowledged_key` in `tests/security/test_key_changes.py`.

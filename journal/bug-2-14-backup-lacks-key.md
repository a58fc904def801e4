# Bug 2.14: a backup had the wrong keys or the wrong model

## A missing key

**Found by** an independent tester of client histories (a model), who took the backup through a gateway that was cut off from the controller.

**Cause.** A key without a negative condition restricts nobody, so its creation did not wait for the gateways' leases. But the export of keys
trusts a lease to mean that the table is complete.

**Fix.** Every change takes the same steps, so a lease does mean that. See [bug 3.3](bug-3-03-revoked-key-keeps-working.md).

**Cost.** Every creation needs a majority of the nodes, and waits 4 s for a gateway that has just become unreachable.

**Test.** `test_gateway_without_the_controller_exports_an_acknowledged_key` in `tests/security/test_key_changes.py`.

## A retired model

**Found by** independent testers of client histories and of the operator's procedures (models). A backup through a gateway that was cut off from the
controller during an upgrade succeeded with the retired model.

**Cause.** The export trusted the gateway's last view.

**Fix.** The gateway asks a replica of every shard, and takes the newest space settings. It fails if a shard's log has newer ones than any of those.
The command reads the model last.

**Cost.** The export of the model needs a majority of each shard, as the rest of a backup does.

**Test.** `test_backup_through_a_gateway_that_missed_an_upgrade_has_the_active_model` in `tests/backup/test_overlapping_changes.py`.

## A new key beside passages from before its wall

**Found by** the tester of the operator's procedures, who labelled a matter and then created a key that denies it, both during a backup. The restored
key read the matter.

**Cause.** The keys were read last, and were therefore newer than the passages. Reading them first would instead give a revoked key the passages
that were written after its revocation.

**Fix.** They are read at both ends. The backup has the keys of the start, with the revocations of the end. It fails if that leaves no admin key.
Failing at every change of the keys was rejected, because a long backup might never succeed.

**Cost.** A key that is created during a backup is not in it. The command names it.

**Tests.** `test_no_restored_key_sees_a_passage_that_it_never_could` and the test after it, in the same file.

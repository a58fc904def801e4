# Bug 40.3: one hung disk stalls a model upgrade

**Found by** an independent tester of recorded histories (a model).

**How it showed.** With a hung disk on one node, or on the standby controller, an upgrade did not switch in the 30 s observed. `status` named
the process. A second run showed the same.

**Cause.** The process still sends heartbeats. An upgrade waits until every live controller and gateway has stored the model, and until every
searchable replica is ready. A primary without the model also never logs the opening of the new space, so no stalled write revealed its disk.

**Fix.** Each heartbeat names the member's oldest unfinished file operation. Until the switch, every member writes its `view` once a second, so
a disk that hangs later in the build has such an operation too. If one operation is reported for 4 s, the upgrade treats the node or controller
like a dead one, and other nodes are preferred as primaries. The switch still needs a ready majority of each shard. A standby that was skipped
fetches the model as one does that was down. The retirement of the old space is a log entry, and evicts a replica that cannot store it.

Only the controller's observed time counts, and only while heartbeats arrive. The verdict lasts 10 s longer than the operation. It begins only
during an upgrade, or while the member lacks the active model, so a slow disk moves no primary otherwise.

**Rejected.** A timeout of the build would switch without replicas that are merely slow.

**Gateways.** At first an upgrade waited for a gateway with a hung disk, because skipping it makes it fail the searches that it still answers. It is now skipped if another
gateway has the model, and is unready from the moment at which writes need that model. Serving from a model in memory was rejected: the thread that probes the
anchors also checks and deletes the model files, and would hang too.

**Cost.** One small synced write per member and second during an upgrade. If one write takes 4 s on a working disk, the node loses its primary
roles for 10 s, and the switch may come before its replicas are ready. A write to their shards would already evict them after 3 s.

**Tests.** `test_upgrade_switches_despite_one_hung_disk` and `test_upgrade_ends_with_full_answers_while_a_primary_cannot_store_the_model` in
`tests/drift/test_upgrade_faults.py`, and `tests/simulator/hung_disk_test.cpp`. The first one failed for a gateway before its fix.
`test_gateway_with_a_hung_disk_is_unready_until_it_has_the_model` and `test_upgrade_waits_for_the_only_gateway_although_its_disk_hangs` cover the rest.

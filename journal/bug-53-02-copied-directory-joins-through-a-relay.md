# Bug 53.2: a copy of a release's node directory joins the original cluster

**Found by** an independent tester of the fixes for the controller (a model).

**How it showed.** A copy of a directory that release `183e2a3` had written started with other `--controllers`, at which nothing ran. It sent
its heartbeats through a node of the original cluster, and replaced the live node. An erasure then ended while that node still held the text.

**Cause.** The fix of bug 40.2 allows a relay only if one of the node's `--controllers` is confirmed. A directory without the file
`controllers` confirmed whatever addresses it was started with, and no release wrote that file on a node.

**Fix.** On a node, only a controller's direct answer confirms the addresses. A gateway keeps the old rule, so that it can serve without a
controller right after an upgrade.

**Cost.** After an upgrade, a node uses no relay until it has reached a controller once.

**Limit.** A copy that keeps one of the original's `--controllers` is still a second process of that cluster, and replaces the first.

**Test.** `test_node_that_was_pointed_at_other_controllers_uses_no_relay[True]` in `tests/operations/test_relayed_heartbeats.py`.
The simulator has no scenario for it. Its nodes use a model of the heartbeat client instead of `ControlClient` and `ControllerAddresses`, and have
neither `--controllers` nor a directory.

# Bug 63.1: a copy of the cluster joined the original through a relay

**Found by** an independent tester of the core (a model).

**How it showed.** A test site ran on copies of etcd and of two of three nodes, with its own controllers. When those stopped, its nodes replaced the
original's, whose shards then halted as forked. With copies of running nodes, the original gave full answers from the test site's data in 3 of 5 runs.

**Cause.** The fix of [bug 40.2](bug-40-02-controller-cut-from-half-of-the-nodes.md) sends heartbeats through any node of the view, which included the
original's third node. The guard of [bug 53.2](bug-53-02-copied-directory-joins-through-a-relay.md) passed, because the copy's own controllers had
confirmed its addresses.

**Fix.** A heartbeat names the controller that last answered its sender directly. A node forwards it only if it knows a controller at that address.

**Cost.** A member has no relay if its last controller has since been removed or moved, and is not among the forwarding node's `--controllers`.

**Test.** `test_clone_without_its_controller_does_not_join_the_original`, which failed before the fix. The finder's script passes for stopped nodes.
For running nodes it gave no wrong answer in three runs, and showed [bug 63.2](bug-63-02-clone-stops-the-original.md) in one. The simulator has no
scenario, because it has one cluster, and its nodes do not run `ControlClient`.

# Bug 63.3: a copy of a gateway's directory replaced the original gateway

**Found by** an independent tester of the core (a model).

**How it showed.** The copy started under the same name with other `--controllers`, at which nothing ran. It sent its heartbeats through a node of the
original cluster. The controller then refused the original gateway, which missed the next failover.

**Cause.** The guard of [bug 53.2](bug-53-02-copied-directory-joins-through-a-relay.md) applied only to nodes.

**Fix.** It applies to gateways too. The tester then showed that a copy of a release's directory still passed, because it has no file `controllers`.
So a node forwards no heartbeat whose sender has no last controller.

**Cost.** After an upgrade, a gateway uses no relay until it has reached a controller once.

**Test.** `test_gateway_that_was_pointed_at_other_controllers_uses_no_relay`, whose two cases each failed before their fix. The simulator has no gateway processes.

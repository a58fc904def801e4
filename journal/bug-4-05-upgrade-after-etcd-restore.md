# Bug 4.5: a restore of etcd revived a deleted model, dropped an upgrade or left no controller

**Found.** Three independent testers (models) restored etcd. With a snapshot from `retiring`, a controller that started first made a deleted
model active. With one from before an upgrade in `preparing`, the upgrade vanished. With etcd's authentication, no controller became active
again.

**Cause.** Each step of an upgrade took the time as its revision, so the stale upgrade, finished without any member, outranked the members'
settings. Nodes know the revision of `preparing` without its target, and a gateway's later, complete copy of that revision was ignored. etcd
holds a request whose token names a Raft index that it has not reached, and the client kept its token after a timeout.

**Fix.** Only a command takes the time; a step adds one. A command is refused until a majority of each shard has reported in the tenure. A
copy of the stored revision that names a further model is recovered too. The client drops its token after any failed call.

**Cost.** One more login after each failed call to etcd. A new controller refuses to start or abort an upgrade while a shard's majority has
not reported. An upgrade in `preparing` is still lost if etcd and every gateway and controller lose their state together.

**Tests.** `restored_upgrade_does_not_outrank_a_later_one` and `recovers_target_from_gateway_that_reports_after_the_nodes` in
`UpgradePlanTest`, and `tests/operations/test_etcd_restore_with_user.py`.

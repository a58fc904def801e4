# Bug 5.6: a failed `cluster up` broke the cluster, and `cluster down` stopped nothing

**Found by** an independent tester of the operator's procedures (a model).

| How it showed | Cause | Fix |
|---|---|---|
| After `cluster up --nodes 4` failed on a port, no controller ran, and every later `cluster up` failed. | It stopped the controllers and stored the count before it checked the ports. | It checks them first. |
| After an interrupted `cluster up`, no command stopped its processes. | Their IDs were stored only after the last start. | The arguments are stored before any start, and each command also finds a process by them. Blocking the signals would not have covered SIGKILL. |
| After a rename of the directory, `cluster down` reported success and stopped nothing. | The processes create the old path again, so the directory counted as a copy. | It is a copy only if the old path has a `cluster.json`. `cluster up` refuses while processes still use the old path. |

**Cost.** None.

**Tests.** The last three of `tests/operations/test_local_cluster_safety.py`, which failed before the fix.

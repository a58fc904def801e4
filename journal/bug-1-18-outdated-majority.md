# Bug 1.18: an outdated majority gave full answers

## Found by

Both cases were documented exceptions. Independent testers of the operator's procedures and of recorded histories (models) reproduced
them.

## How it showed

Two nodes restarted from old copies of their disks after writes that no controller had recorded. In the second case, two paused nodes were
declared lost and resumed. Both gave full answers without acknowledged writes.

## Cause

Only a running controller recorded how far a shard had come, and a recovery began as soon as a majority had reported. A fence needed only
a majority of the epoch that the reader knew.

## Fix

- A primary's acknowledgement names a committed entry. The gateway reports it in each heartbeat, and stores it in `view`.
- A recovery waits for a heartbeat of each live gateway, and up to 5 s for each missing in-sync replica. The first choice was 10 s, which
  made writes time out during an ordinary restart.
- That wait counts from the first attempt. At first it began again at each restart, so nodes in a crash loop never recovered.
- If a gateway reports a dropped entry later, the shard stops until the absent node returns or is declared lost.
- A node notices a pause of over 1.5 s. Until a controller answers it, its fences need a peer that was not paused, or all in-sync peers.

An independent tester of these fixes (a model) found two faults in the last rule:

- A controller that was paused with the nodes answered their heartbeats before it noticed its deposition (bug 12.3). Its answer confirms a
  view only if its last successful renewal began less than 1 s ago. The lease's 2 s were rejected as the limit, because a standby can take
  over before the lease expires. While etcd takes longer than that to renew, resumed nodes depend on their peers.
- Only a read started the fence that confirms a pause, so two pauses 10 s apart counted as one of the majority (bug 12.9). A replica starts
  that fence when it resumes, and repeats it until it succeeds.

Two old disks still gave wrong answers if every process that knew of the later writes stayed away for 5 s. A directory that was restored from
a copy of its files can be told from a restart by its [birth time](bug-1-17-two-processes-under-one-name.md). So while an in-sync member is
absent, a recovery needs a complete log in a directory that is no copy, or whose owner had shut down. Otherwise it waits without a time limit.

## Cost

A majority that was copied from running or crashed nodes waits for the remaining node or for `--lost`. A restart of a shard with one dead machine takes 5 s longer. A gateway under writes rewrites `view` once a second. If a bare majority was
paused, the third in-sync replica is unreachable and no controller runs, reads wait for one of them.

## What stays open

Two cases remain, and no fix of either keeps the promises.

**A majority of the file systems is rolled back**, as by snapshots of their block devices. Take two runs. In the first, all processes crash,
and one node and the gateways' disks never return. In the second, a write is acknowledged without a controller (G17) before that crash, and
the two other file systems are set back to before the write. Every running process reads the same bytes and birth times in both. The first
must recover without an operator (G18, K16), so the second does too, without the write. It stops when a process that knows of the write
returns. Storing each write's position in etcd before its acknowledgement would tell the runs apart, but writes must continue without etcd
(G17). The frozen promises except this case (X1, X10).

**A majority is declared lost, but keeps running behind a partition.** Take three runs. In the first, node-0 and the controllers die, and the
other two nodes must answer (G15, G17). In the second, those two die and are declared lost, and node-0 must continue (K10). In the third, a
partition separates the two from node-0 and the controllers, and the operator declares them lost. Each side receives the same messages as in
the run in which it must serve, so both serve. A lease from the controller would end the old majority's answers, and would end them in the
first run too. A pause that stops the monotonic clock looks the same as a partition. K10 requires that a lost process never resumes.

## Tests

`tests/cluster/test_lost_disks.py` has the fixed cases, and both open ones as expected failures. The tests that need a fork now keep the birth
times of restored files, because a recognized copy no longer causes one. `tests/simulator/lost_disk_test.cpp` has the waits and the pauses.
`tests/cluster/test_paused_majority.py` has the deposed controller and the separate pauses.

# Bug 4.10: healthy shards were left out of answers

**Found by** two independent testers (models), one of histories under faults and one of drift repair.

**How it showed.** Answers were partial after a pause of the gateway, during a move, during an upgrade on a busy core, and under saturation.

**Causes and fixes.**

- A gateway counted its own pause as the nodes' silence. It detects that its timers are over 50 ms late, and leaves that time out.
- Evidence against half of the replicas was enough, so a replica that was still being added excluded a shard whose other replica was slow. It takes
  more than half. The first attempt used the controller's read majority alone, and still gave 15 partial answers, because the new replica votes
  before it can scan.
- At the end of a move, the new replica could refuse a search just before it was verified, and the old one just after it was removed. A search that
  excludes a moving shard runs once more.
- A worker of Linux's idle class could be preempted for over a second while it held a lock of the allocator. Those workers run at nice 10, like all
  other background work. An arena of their own was rejected, because they share other locks too.

**Runs of the testers' scripts**, on a saturated machine, in order:

| Trigger | First attempt | With more than half | With the repeated search |
|---|---|---|---|
| Paused gateway | pass | 5 passes | |
| Idle-class worker | pass | 5 passes | |
| Move | fail | fail, fail, pass, pass, pass | 6 passes |
| Move, only its part with one replica | | 4 failures in 7 | 6 passes |
| Saturation | pass | pass, pass, pass, **fail**, pass | |

Each script then ran five more times on `5f9e8d0`, which has all of these fixes. Two ran at a time on three cores that other tests also used, and the
load average of the 32 cores was 12 to 27:

| Trigger | Runs |
|---|---|
| Paused gateway | 5 passes |
| Idle-class worker | 5 passes |
| Move | 5 passes |
| Saturation | 5 passes |

**Cost.** [repair-throttle.md](repair-throttle.md) measured a p99 of 24 to 32 ms during a repair at nice 10, and 10 to 14 ms in the idle class. A
starved gateway takes longer to notice a dead node.

## Starved nodes

The failed run under saturation had one partial answer. The first verdict was that a gateway cannot tell a starved node from a frozen one, and that the
controller cannot either, because it also judges by silence. The second half was wrong.

The script starves the gateway too, which hid most of the bug, because a gateway does not count its own stalls. With only the three nodes at nice 19,
beside three to eight busy processes on their core, **1,951 of 2,295 searches were partial**, and those that were inspected lacked all 24 shards. The controller
missed no heartbeat meanwhile. The kernel shares a core between threads, so the thread that serves every request waited for seconds, and the one that sends
five heartbeats a second did not.

| Option | Verdict |
|---|---|
| A longer timeout for silence | Not built. It only moves the limit, and lengthens the 429s after a real failure. |
| Wait until each search's deadline | Not built. With one frozen machine, every search would take its whole timeout. |
| Count silence only once the controller has declared the node dead | Not built. While the controller still hears nodes that are cut off from each other or from a gateway, every search would get a 429. |
| **The node reports that its request thread is late** | Chosen. A paused or partitioned node reports no such thing, so it is left out as soon as before. |

Each heartbeat posts a probe to the request thread. If one has waited for 150 ms, the node's replicas report `is_node_overloaded` for 5 s, and the
controller copies that into the routes. A gateway answers 429 instead of leaving such a shard out as `unreachable`, unless it has no controller, or the
controller reports that the shard cannot answer. A probe that has waited for 20 s means a hung thread, and no longer counts. With this, the same
experiment gave **no partial answer in 2,300 searches**, all of which got a 429.

The testers' scripts then ran on `b1933f5`, two at a time on four cores, at a load average of 79 to 137:

| Trigger | Runs |
|---|---|
| Paused gateway | 5 passes |
| Idle-class worker | 5 passes, whose slowest searches took 0.10 to 0.21 s |
| Move | 3 passes, 2 failed setups, 2 passes |
| Saturation | 3 passes, 2 failed setups, 2 passes |

The failed setups sent no search under the trigger. Those of the move found their first port in use, and the other script, which came next on the same
ports, had no verified cluster after 90 s. The
last two runs used other ports. An earlier failure of the idle-class worker's script under load did not repeat.

With the fix of [bug 47.1](bug-47-01-failover-that-only-gateways-know.md), each of the four scripts passed five more runs of five. They ran side by side on four
cores, which compilers and other tests also used.

**Cost.** If a request thread hangs while the heartbeats go on, and its shard has no other majority, searches get a 429 for 25 s before they become
partial. A shard whose replicas are cut off gets a 429 while one of their nodes is overloaded. Each change of the report changes the routes.

**Still open.** A node that cannot even send a heartbeat does exactly what a paused one does, and G4 and G5 require leaving that one out after a second.
So no fix can serve both, and the fault model states it.

**Without a controller,** the node's heartbeat thread sends the report to every gateway, at most twice a second. A second port for probes was rejected, because
every firewall would need it. `test_starved_node_is_not_left_out_without_a_controller` got partial answers before.

**Test.** `tests/search/test_healthy_shards.py`.
`test_starved_node_is_not_left_out` got only partial answers in all three cases before the fix. `tests/unit/node/loop_monitor_test.cpp` has the limits.
`tests/unit/search/coordinator_test.cpp` has the pause and
the added replica, and `tests/unit/gateway/search_test.cpp` the end of a move. The workers' stall is random, so a test checks their class.

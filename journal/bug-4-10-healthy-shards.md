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

**Still open.** The failed run under saturation had one partial answer. Its nodes shared one core at nice 19 with busy processes, so the likely cause
is that they were silent for a second. A gateway cannot tell that from a frozen machine. Asking the controller would not help, because it also
judges by silence, and a longer timeout only moves the limit while it lengthens the 429s after a real failure. Neither was built.
Waiting until each search's own deadline was rejected too: with one frozen machine, every search would take its whole timeout.

**Test.** `tests/search/test_healthy_shards.py`, with an expected failure for a starved node. `tests/unit/search/coordinator_test.cpp` has the pause and
the added replica, and `tests/unit/gateway/search_test.cpp` the end of a move. The workers' stall is random, so a test checks their class.

# Bug 12.9: two separate pauses stopped all reads

**Found by** an independent tester of the fixes of recovery (a model).

**How it showed.** Without a controller and with one node down, two separate pauses of 2 s stopped every read.

**Cause and fix.** A resumed replica asked its peers only for a read, so two pauses looked like one of a majority. It starts its fence at once.
[bug-1-18-outdated-majority.md](bug-1-18-outdated-majority.md) has the details.

**Test.** `tests/cluster/test_paused_majority.py`.

**Simulator.** `LostDisk.separate_pauses_of_a_bare_majority_need_no_controller` has this fault, and fails without the fix.

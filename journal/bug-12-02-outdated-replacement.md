# Bug 12.2: a replacement on an outdated copy formed a second majority

**Found by** an independent tester of the fixes of recovery (a model).

**How it showed.** A paused node was replaced by a process on an outdated copy from the same epoch. After it resumed, full answers were outdated.

**Cause and fix.** Such a copy looked like a restart. A log that ends before the committed entry marks its predecessor as replaced. At first, outdated copies of a majority stayed
unnoticed if the other nodes restarted too. They now count as rolled-back disks only with evidence that their predecessors have stopped.
[bug-1-17-two-processes-under-one-name.md](bug-1-17-two-processes-under-one-name.md) has the details.

**Tests.** The cases `outdated` and `test_majority_replaced_by_outdated_copies_gives_no_outdated_answer` in `tests/cluster/test_node_names.py`.

**Simulator.** Random runs start nodes on outdated copies, but 1,000 seeds pass without the fix. Two scripted cases fail.

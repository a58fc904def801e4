# Bug 12.2: a replacement on an outdated copy formed a second majority

**Found by** an independent tester of the fixes of recovery (a model).

**How it showed.** A paused node was replaced by a process on an outdated copy from the same epoch. After it resumed, full answers were outdated.

**Cause and fix.** Such a copy looked like a restart. A log that ends before the committed entry marks its predecessor as replaced. Outdated copies that replace a majority stay unnoticed if the other nodes restart too.
[bug-1-17-two-processes-under-one-name.md](bug-1-17-two-processes-under-one-name.md) has the details.

**Test.** The case `outdated` in `tests/cluster/test_node_names.py`. The open case is the expected failure
`test_majority_replaced_by_outdated_copies_gives_no_outdated_answer`.

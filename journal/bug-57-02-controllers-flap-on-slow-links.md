# Bug 57.2: controllers took over from each other on slow links

**Found by** an independent tester of the fixes for erasures and loads (a model).

**How it showed.** Two of three nodes reached both controllers with a delay of 1.5 s. There were 7 or 8 takeovers in 50 s. No request failed,
but a sequential client completed 77 to 88 rounds instead of 145.

**Cause.** Since the fix of bug 53.3, a standby counted the probes of a relayed node even if its replies arrived after the node's timeout of 1 s.
After the takeover the node still needed its relay, so the other controller counted it in turn.

**Fix.** A probe names its node only if that standby refused the last completed probe in time. The same fault now causes no takeover.

**Cost.** A standby starts to count a relayed node one probe later, which is about 200 ms.

**Test.** `test_relayed_nodes_do_not_count_for_a_standby_that_answers_after_the_timeout` in `tests/operations/test_relayed_heartbeats.py`, which
failed before.

# Bug 34.3: a controller that was paused across a restore of etcd stayed active

**Found by** an independent tester of replication and recovery (a model), as a lead from reading the code.

**How it showed.** After the restore, another controller won the `leader` key at the same revision as the paused one had. When that one
resumed, both stayed active, and it declared every node dead. If the snapshot was from its own tenure, it continued that tenure, although a
successor had decided since. Each case showed in two of three runs: otherwise its first request failed on the closed connection, which ended the
tenure. No lost write or wrong answer was observed.

**Cause.** A tenure was identified by a revision alone, which a restored etcd uses again, and a missing lease was ignored. A renewal that
succeeded was trusted after any pause.

**Fix.** Each transaction also compares the lease of the key, and a missing lease ends the tenure. So do 3 s without a renewal, whatever etcd
would answer.

**Cost.** A controller that is paused together with etcd for more than 3 s begins a new tenure. The second case relies on its monotonic clock.

**Tests.** `tests/operations/test_paused_controller.py`, and `ElectionTest.tenure_is_fenced_although_its_revision_is_reused`.

**Simulator.** It does not run the changed code: it models the election and etcd itself, without revisions or lease IDs.

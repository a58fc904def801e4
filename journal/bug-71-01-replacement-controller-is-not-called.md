# Bug 71.1: nobody called a controller at a new address

**Found by** an independent tester of production deployments (a model).

**How it showed.** A controller was replaced by one at a new address, and `status` showed it as alive. Once the other controllers stopped, it became
active, but no node or gateway called it, so there was no failover. `183e2a3` does the same.

**Cause.** Members called only their `--controllers`.

| Option | Verdict |
|---|---|
| A step in the manual | The first remedy. A replacement at a new address needed a restart of every member, and a mistake showed only at the next failure. |
| Only listed controllers may campaign | Rejected. The cluster would still have no failover once those are gone. |
| Members call every controller in their view | Rejected. A copied directory would join its original cluster, as in [bug 53.2](bug-53-02-copied-directory-joins-through-a-relay.md), and members would bypass a listed proxy. |
| **Members call those that follow their own active controller** | Chosen. They also ask each listed address for its controller's advertised one, and never call that directly. |

The first version asked only after a successful heartbeat, and a controller refused the question until it had its first view. The finder's script, which kills the old
controller as soon as `status` shows the new one, still failed. With both changed, it passed three runs of three.

It also bypassed a listed proxy that failed or was slow at the first question, which two tests of relayed heartbeats showed. A heartbeat's reply now identifies its
address too, and an unidentified address that times out postpones the decision.

**Limit.** A member that has not seen the new controller while an old one was active cannot tell it from a copy's. It still reports through the nodes of its stored view.

**Tests.** `test_controller_at_an_unlisted_address_takes_over_also_for_restarted_members`. `tests/operations/test_cloned_cluster.py` covers the copies.

# Bug 71.1: the manual had no step for replacing a controller

**Found by** an independent tester of production deployments (a model).

**How it showed.** A controller was replaced by one at a new address, and `status` showed it as alive. Once the other controllers stopped, it became
active, but no node or gateway called it, so there was no failover. `183e2a3` does the same.

**Cause.** Members call only their `--controllers`, and the manual did not say that a replacement needs an address from that list.

**Fix.** The manual has that step. The product is unchanged: calling the addresses in the view would let a copied directory join its original cluster,
as in [bug 53.2](bug-53-02-copied-directory-joins-through-a-relay.md).

**Test.** The finder's script passes with that step, and fails without it. The fault was in the instructions, so CI has no test of its own.

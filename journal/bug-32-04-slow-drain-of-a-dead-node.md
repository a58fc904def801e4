# Bug 32.4: the drain of a dead node was slow

**Found by** an independent tester (a model).

**How it showed.** The drain took 78 s for 100,000 passages.

**Cause.** Since the fix of [bug 12.4](bug-12-04-drain-ends-before-handover.md), it waits for the first scrub of the new replicas' texts.

**Fix.** That scrub takes larger steps. The entry of 12.4 has the cost and the tests, none of which asserts a duration.

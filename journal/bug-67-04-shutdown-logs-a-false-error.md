# Bug 67.4: a shutdown during a repair logged that no replica had a text

**Found by** an independent tester of the fixes for changes by filter (a model).

**How it showed.** After SIGTERM, a node logged `no other replica has supplied it`, although two healthy peers had the text.

**Cause.** The fix of [bug 63.4](bug-63-04-shutdown-waits-for-a-pack.md) leaves texts that no peer was asked for, and the step reported them like the others.

**Fix.** A node that is stopping does not log that error. The texts still count as damaged.

**Test.** `test_shutdown_interrupts_the_repair_of_a_pack`, whose new assertion failed before the fix.

# Bug 11.7: `--lost no` declared a disk lost

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** `nodes remove node-2 --lost False`, `no` or `0` declared the loss, and then failed on the second name.

**Cause.** The check of bug 2.8 knew only `true` and `false` in lowercase, and the command sent each name before it looked at the next.

**Fix.** The check knows CLI11's words for false, in any case. Since no such list is complete, `nodes remove` also checks that all of its
names exist before it removes any.

**Cost.** A file named `no` or `0` cannot directly follow a flag. Write `./no`.

**Test.** `test_ambiguous_argument_is_refused` and `test_lost_flag_with_the_value_false_declares_no_loss` in `tests/cli/test_arguments.py`.

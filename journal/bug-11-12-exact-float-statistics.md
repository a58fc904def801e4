# Bug 11.12: the mean of long decimals could not be printed

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** `statistics.mean` over a returned `ExactFloat` gave a value on which `repr` and a put raised `TypeError`.

**Cause.** `statistics` passes a `Fraction` to the type of its input. `ExactFloat`, from the fix of bug 2.21, kept its argument as its text.

**Fix.** An `ExactFloat` that is made from a number has the text of that float.

**Test.** `test_mean_of_long_decimals_can_be_printed_and_written` in `tests/client/test_values.py`.

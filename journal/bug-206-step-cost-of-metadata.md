# Bug 206: an update with a long list stopped all writes

## Found by

An independent tester (a model).

## How it showed

An update set a list of 1,500 values on 24,000 passages. For about 70 s, unrelated writes timed out on every shard, with 22 evictions.

## Cause

A step was limited by passages and text bytes, so it had over 1,000 passages with 12 KB of metadata each. It held an apply thread for longer than the 5 s after which a
replica counts as stalled. The survey had the same fault.

## Fix

The evaluation of a document counts the metadata that all running changes parse and produce, and a step ends at 512 KiB of that. A change that starts after a step was planned is applied by that step
too, so a step also states twice its planned cost, and is out of date beyond it. One reply of the survey checks at most 16 MiB of metadata.

With a limit of 1 MiB, on four cores of an overloaded machine, there was no eviction and no timeout, but an unrelated put took 1.5 s on average. 512 KiB is about what a step of ordinary
passages has when it reaches the limit of its texts.

## Cost

The stated cost needs cluster version 2. A document is still one entry, however large it is (bug 209).

## Tests

`step_is_limited_by_the_metadata_that_it_writes` and `step_is_out_of_date_after_a_later_change_has_multiplied_its_cost`.

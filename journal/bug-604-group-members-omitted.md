# Bug 604: `hits_per_group` omitted members of a group, or repeated until its timeout

## Found by

An independent tester (a model).

## How it showed

If a group's best hit had `31.03.2024` in an undeclared field, a full answer lacked the hits with `2024-03-31`. With 3600 in a `unix_seconds` field, an idle
cluster ran thousands of searches and then answered 503.

## Cause

The search for the members used the best hit's stored value as a filter operand. An operand that may be a code equals only its own spelling, and one of four
digits is a year. The retry loop ended only with the timeout.

## Fix

`make_group_operand()`, beside the definition of a group's key, returns an operand that accepts every value with that key. The nodes test the key itself, as
before. A search makes at most 16 attempts.

An internal operator that selects by key would need a cluster version. The operands also work on the nodes of 0.3.0.

## Cost

One parse of a date for each group.

## Tests

`test_spellings_of_a_value_form_one_group` in `tests/api/test_equal_values.py`, with each spelling as the best hit.

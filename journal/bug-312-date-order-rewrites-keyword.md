# Bug 312: a default date order rewrote a keyword

## Found by

An independent tester (a model).

## How it showed

`load --date-order dmy` stored the declared keyword `03-11-2024` as `2024-11-03`, outside its wall.

## Cause

The default order applied to every field, whatever its declaration.

## Fix

`load` and `update` add `FIELD=keep` for each declared keyword that the flag does not name. That keeps the load's record of declared values equal to
what is stored. A request that sends the header itself still converts the keyword, which remains a known issue: the gateway would need a current
schema for each such write.

## Cost

One read of the schema for a command with a default order.

## Tests

`test_default_date_order_leaves_a_declared_keyword` in `tests/cli/test_load_lines.py`.

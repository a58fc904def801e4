# Bug 312: a default date order rewrote a keyword

## Found by

An independent tester (a model).

## How it showed

`load --date-order dmy` stored the declared keyword `03-11-2024` as `2024-11-03`, outside its wall.

## Cause

The default order applied to every field, whatever its declaration.

## Fix

`load` and `update` add `FIELD=keep` for each declared keyword that the flag does not name. That keeps the load's record of declared values equal to
what is stored. For any other client, the gateway reads the current schema before a write whose header has a default order, and leaves its keywords.
A filter's operands follow the schema to which the filter is bound.

The cached schema was rejected, because another gateway's declaration reaches it up to 2 s late. The request ID still hashes what the order would do without a schema, so a retry
is recognized after a declaration, and by 0.3.0. If the order refuses a value, a declaration between two attempts still changes that answer, since the gateway's refusal is not recorded.

## Cost

One read of the schema for a command or a write with a default order. As for a wall, another shard answers if shard 0 does not.

## Tests

`test_default_date_order_leaves_a_declared_keyword` in `tests/cli/test_load_lines.py`, and `tests/api/test_date_order_keywords.py`.

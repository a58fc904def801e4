# Bug 114: a drain after a split put most of shard 0's voters in one zone

## Found by

An independent tester (a model).

## How it showed

After a split, the three nodes of shard 0 were drained together. Two of its three voters were then in one zone until its next move ended. The loss of that zone
stopped the writes of other shards too.

## Cause

A split shard 0 and an unfinished child took the desired nodes of the shard that they follow at once, even during a move of their own. With two moves due, the
planner of epochs, which knows no zones, added a voter of one zone and removed one of another.

## Fix

Such a shard now replaces one desired node at a time, after its previous move has ended, and picks the pair that keeps the zone rule. A replica that does not
serve is replaced at once, so a dead node blocks no step.

Waiting for the move without choosing a pair would not suffice, since the other shard may be two moves ahead by then. Teaching zones to the planner of epochs
would put the rule in two places.

## Cost

An auxiliary shard that is several moves behind copies its replicas one after another.

## Tests

`floor_shard_keeps_the_zone_rule_while_it_lags_behind_its_successor` in `tests/unit/controller/shard_splits_test.cpp` holds back shard 0's copies.

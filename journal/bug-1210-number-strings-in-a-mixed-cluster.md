# Bug 1210: during a rolling upgrade, `skip_unreadable` counts by the rules of both releases

## Found by

An independent tester (a model).

## How it showed

A range with `skip_unreadable` counted 12 passages under 0.3.0, 36 under 0.4.0, and 15 to 27 while nodes of both ran.

## Cause

Each node parses the filter, and applies its own release's rule for strings that spell numbers (bug 120).

## Fix

None. The mixture ends when all nodes run one release. A gate was not tried: nodes learn of the finalization at different moments, so each read request would have to carry its rule, which changes the protocol.
Updates and deletes already carry it.

## Cost

None.

## Tests

The expected failure `test_skip_unreadable_has_one_rule_on_nodes_of_both_releases`, which needs the binary of 0.3.0.

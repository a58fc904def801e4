# Bug 115: a dead node turned the other nodes' 400s into 503s

## Found by

An independent tester (a model).

## How it showed

With one node of three down, a count with an undecidable filter got a 503 after 5 s, and a declaration that did not fit the data after 32 s. Valid writes got
429 meanwhile.

## Cause

A hedged call asked the next replica after any error, and returned the last one. The dead node is asked last, so the gateway never saw the 400.

## Fix

A shard's read ends at the first 400, which a replica gives from the request and its fenced state. Preferring the 400 among the collected errors would not
help with a paused node, whose error comes at the deadline.

A 429 still lets the other replicas answer. If one of those is dead, the gateway repeats the read until its deadline, and it may then succeed.

## Cost

None. A refused read now takes one replica instead of all.

## Tests

`tests/cluster/test_refusals_during_failure.py`, with a killed and a paused node.

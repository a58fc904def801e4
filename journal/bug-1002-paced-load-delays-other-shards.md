# Bug 1002: a paced load delays the single writes of other shards

## Found by

An independent tester (a model), before [pacing](pacing.md) was released.

## How it showed

During a load into one shard beside 3,000 searches/s, puts to another shard of the same primary took 1.4 to 2.3 s at the median in three runs. 0.3.0 took 0.55 s.

## Cause

Large writes waited for their admission on the threads that also check small writes.

## Fix

Large writes have a thread pool of their own. The same puts then took 0.03 s, in one run.

## Cost

A node has one more thread for each core, and one further.

## Tests

`PacedWritesTest` exhausts the budget of nodes in its own process, and requires that a small write overtakes eight large ones of another shard. An admission waits for at most 2.5 s,
so the test repeats an attempt that a stall has spoiled. It takes 4 s. With one pool for both sizes, every attempt of 60 s failed.

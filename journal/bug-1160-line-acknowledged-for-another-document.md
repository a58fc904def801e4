# Bug 1160: a document request acknowledged a line that its shard had skipped

## Found by

An independent tester (a model).

## How it showed

Eight clients each amended 6 of 12 documents of 400 kB, without any fault. Every request got a 200 without errors, and 10 of 480 lines were never applied. No release has this bug: it came with the last fix of [bug 210](bug-210-bulk-write-behind-update.md).

## Cause

That fix sorted a reserving round's mutations by ID after `DocumentRounds` had recorded which lines each index stands for. So each document got another one's result.
Only contended rounds were sorted, the simulation did not pass through that code, and the fix had no test.

## Fix

`DocumentRounds::take_mutations` sorts before it records the lines, and does so in every round. All tests and the simulation now run the one path.

## Cost

One sort of a round's documents, which was not timed separately.

## Tests

`test_every_acknowledged_line_of_overlapping_requests_is_applied` failed in both of two runs before the fix. `sorts_mutations_by_id_and_finishes_only_the_line_of_the_applied_one` covers the state machine.
The tester's scripts lost 0 of 480 lines, and none in 16 requests, of which 6 had lost one before.

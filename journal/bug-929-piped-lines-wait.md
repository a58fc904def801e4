# Bug 929: piped lines waited for 2 MiB or the end of the input

## Found by

An independent tester (a model).

## How it showed

A delete on an open pipe was not applied within 20 s, and SIGTERM discarded it.

## Cause

The reader waited for a block of 1 MiB, and the sender for a full request.

## Fix

A pipe is read as its bytes arrive. When it is empty, and half a second has passed since the first unsent block, `load` sends the lines that it has. It does not
await the response, so a fast producer keeps its requests in flight.

## Cost

Up to two smaller requests a second.

## Tests

`tests/cli/test_piped_load.py`.

# Bug 701: a cancelled task's write undid a later one

## Found by

An independent tester (a model).

## How it showed

A proxy delayed a put. The caller called `task.cancel()`, and deleted the passage without awaiting the task. The delayed put revived it.

## Cause

The client recorded the write as abandoned only when its task next ran, and the delete had been sent by then. The handler also covered only the attempts: it missed
an exception between them, and took every `ValueError` for an invalid header.

## Fix

One handler encloses all of a write, single or bulk. Headers are validated before it, so any exception other than the client's own outcomes abandons the write.

An `AsyncClient` counts its open writes by ID prefix. A write that overlaps one first yields to the event loop until the overlap ends, for at most 64 iterations.
A cancellation that was requested earlier reaches its write in that time, because it waits for no I/O. A write that is still open afterwards is concurrent.

Considered and not built: `Task.cancelling()` needs Python 3.11, and misses a cancellation that is still passing through an enclosing task. Waiting for the
overlapping write to end is exact, but a change by filter would then stop all writes of the client for minutes. The remaining limit is a caller whose own
cleanup awaits I/O before it cancels the writing task: until then, that write has not been cancelled.

## Cost

A write that overlaps an open one takes 64 more iterations of the event loop. Others pay for a counter. Neither was timed.

## Tests

`tests/client/test_interrupted_writes.py`: single, bulk and filter writes, cancelled directly and through five nested tasks, and exceptions within and between attempts.

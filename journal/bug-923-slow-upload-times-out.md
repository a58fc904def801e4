# Bug 923: on a slow uplink, a large `write_passages` stored nothing

## Found by

An independent tester (a model).

## How it showed

At 1 Mbit/s, every attempt to send a batch of 4 MiB timed out, in both Python clients. So did its cancellation, which failed later writes of those IDs.

## Cause

The timeout of 15 s, which is meant for a silent gateway, covered the whole upload.

## Fix

`Client` sends a large body in parts of 64 KiB, and each has the whole timeout. `TCP_NOTSENT_LOWAT` keeps the kernel from accepting the body at once, which
would move the upload into the wait for the response.

`AsyncClient` asks the kernel when data was last sent and acknowledged, and extends its timer accordingly. That works only on Linux. On other systems, a request gets the time
that its body needs at 16 KiB/s, beyond the timeout. The size of asyncio's write buffer shows no progress under TLS. Sending parts failed too:
asyncio discards a response that has arrived if its next write fails, so the 413 of a server that closes early was lost in 5 of 6 runs of that test.

Smaller batches after a timeout would need new idempotency keys.

## Cost

`Client` copies a large body once, in parts. On a system other than Linux, `AsyncClient` leaves a paused gateway up to 256 s later during a write of 4 MiB.

## Tests

`tests/client/test_slow_upload.py`. It tests the other systems' rule on Linux, by replacing `sys.platform`.

# Bug 211: slow loads closed each other's requests, and stalled readers locked out new clients

## Found by

An independent tester (a model).

## How it showed

Ten loads on links of 100 Mbit/s all failed after 80 s, having sent 7 GB for 1.3 GB of input. And 576 clients that stopped reading their answers made a gateway with
1,024 descriptors close every new connection.

## Cause

Bodies took memory as they arrived, so many together filled the budget with their beginnings. Under that pressure every transfer older than 2 s was closed, however well it
progressed. At the connection limit, a session that was sending never counted as waiting for its client.

## Fix

A body of over 2 MiB reserves its `Content-Length` in a budget of 320 MiB, and waits unread, in the order of arrival, for up to 60 s. Under pressure, a transfer is closed if it has
stalled for 2 s. Transfers below 512 KiB/s keep half of the budget, and the others among them are closed. Responses follow the same rule, and are written in parts of 128 KiB, which shows their progress.
At the connection limit, a reader that has stalled for 2 s counts as idle.

| Option, not built | Why not |
|---|---|
| Close the newest transfers first | The closed clients return at once and in no order, so one of them can lose for its whole minute of retries. |
| A minimum rate for all transfers | On a link that is slow enough, again none ends. |
| No minimum rate | Five clients that send a byte a second keep out every large body. |

The ten loads now end after 51 s, and sent 1,571 MiB for 1,265 MiB of input. None of 90 probes beside the stalled readers fails.

## Cost

A large body may wait for slow ones, where it got a 429 or their memory before. A chunked body has no length to reserve, and still competes as it arrives.

## Tests

`test_slow_uploads_take_turns` and `test_stalled_readers_leave_room_for_a_new_client` in `tests/api/test_gateway_limits.py`.

## A later find

An independent tester (a model) saw steady readers of 400 and 600 KiB/s closed as stalled beside really stalled ones. Linux wakes a writer only when a third of its send buffer of 4 MiB is free.
HTTP sockets now have a `TCP_NOTSENT_LOWAT` of 256 KiB, and those readers got their whole 12 MB. The cost is that the unread rest of a large response stays in the gateway's budget instead of the kernel.
`test_kernel_does_not_hide_the_progress_of_a_slow_reader` found 4.1 MB queued before the fix.

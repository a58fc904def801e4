# Bug 4.8: one client stalled the searches or writes of all others

**Found by** independent testers of the gateway and of the tools (models). The last two rows came from reading the code for the same mistakes.

| Trigger | Cause | Fix | Another client, before and after |
|---|---|---|---|
| A long line followed by much white space | The splitter trimmed that white space for each passage. | Each boundary stores the length of the white space before it. | A bulk write: over 30 s, 0.01 s |
| Lines with 1,000 `possible_duplicates` and 1,500 fields | All lines were one task, which folded every stored field name. | A task ends with the first line after 20 ms, and none starts after a disconnect. Names that the line repeats are not folded. | A bulk write: over 20 s, 0.01 s |
| A filter of 32 KiB of U+FDFA | Event loops and scan threads judged the work by bytes, and folded the name for each operator. | They count decomposed characters, also in JSON escapes. The operators share the folded name. | The median search: 1,000 ms, 5 ms |
| 32 clients count 10,000 values | A node had one FIFO queue for selections. | A selection carries its flow (route and API key), and the node queues fairly. | An update: 31 s, 0.93 s |
| Bodies of 2 MiB to `/healthz` | Routes that need no key had the default body limit. | They accept no body. | Bulk writes with 429: 3 of 5, 0 of 3 |
| Grouped counts, beside the load of a file | The threads for expensive selections had a FIFO queue too. | They queue fairly too. | Not timed |
| `Date-Order` with a field, and a long name with 10,000 values | The name was folded for each value. | The order is looked up once for each condition. | Not timed |

Each figure is from one run of the tester's script on four shared cores.

## Costs

`SelectRequest` has the field `flow_id`. A node's selection threads have a lower priority than its searches, and it has one more thread for
text conditions for each core. A request with a body to a route that needs no key gets a 413.

A running task is never preempted, so a request can wait for one document's split, one line's duplicate check or one shard's selection at each
of its steps.

**Tests:** `tests/api/test_expensive_requests.py` has one for each row. They compare processor time, and not latency. All failed before
the fix, except the one for grouped counts: that stall was never reproduced, so its test only exercises the queue.

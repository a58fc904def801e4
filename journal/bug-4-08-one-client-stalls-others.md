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

## Filters just below 32 KiB, again

The script of the third row failed once more on a busy machine, with a p90 of 376 ms. Its control had 17 ms, so the load alone did not explain that.

In each run below, 16 clients repeated one filter for 4 s, and another sent 20 ordinary searches a second. The cluster shared four cores with 12 busy
processes. The two builds alternated, three times each, and no ordinary search was refused or partial.

| The flood's filter | p90 of the ordinary searches before, in ms | After |
|---|---|---|
| No flood | 15, 15, 13 | 14, 14, 17 |
| 140 bytes | 47, 62, 58 | 57, 50, 61 |
| 11,200 times U+FDFA, over 32 KiB (the control) | 15, 17, 16 | 19, 17, 19 |
| 10,800 times U+FDFA (the trigger) | **39, 99, 65** | 17, 20, 19 |
| 1,790 times U+FDFA | **230, 263, 216** | 37, 21, 22 |
| 5,000 numbers | **616, 623, 764** | 20, 20, 22 |
| 860 numbers | 135, 108, 91 | 178, 153, 172 |

**Causes.** The trigger did go to the workers, but the event loops of the gateway and the nodes decomposed all of it several times to decide that.
The estimate was also too low. A search with 32 KiB of ASCII letters in its filter took 3 ms, one with accented letters 37 ms, and one with 5,500 numbers 59 ms.

**Fix.** The length of a character's decomposition is computed once. The estimate adds 32 bytes for each comma, which stands for a value, and 4 for each
decomposed character outside ASCII.

**Cost.** A filter now has the lower priority from about 750 to 880 short values on, instead of 2,500 to 5,500. On a node, that includes the values of a key's wall.

**What remains.** The last row is about the largest filter that still has full priority, and it takes the same threads in both builds. Its p90 was higher after the
change and its median was not (50, 47 and 63 ms before, 62, 42 and 31 ms after); that difference was not explained. Such a flood delays others about three times as much as one
of ordinary searches. A lower limit would reduce that, but would also lower the priority of searches behind walls of a realistic size.

**Test.** `test_costly_filter_below_32_kib_is_parsed_in_the_background`, whose three cases failed before the fix.

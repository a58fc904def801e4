# Bounding what one client can hold in a gateway

## Problem

Four legal uses of the API stopped a gateway: four 64 MiB PUT bodies of numbers and 128 answers of 64 MB each took 5 to 7 GiB, four
stalled uploads without a key filled the body budget for good, and idle connections used up the descriptors without a log line.

## Request bodies

The server parses the head first, and asks the router for the caller and the route's limit before it reads a body. Only bulk
writes and model bundles need more than 2 MiB. The authorizer runs again after the body, since a key can be revoked during an upload.
The four PUT bodies now leave the gateway at 85 MiB.

| Option against stalled uploads | Verdict |
|---|---|
| A minimum transfer rate | Not built. At any rate that a slow link meets, four uploads hold the budget for an hour. |
| A budget for each key | Not built. An open cluster has no keys, and one key serves many users. |
| **Close transfers older than 2 s while the budget is two thirds full** | Chosen. Without contention a slow client is never closed, and a third of the budget always comes free. |

Unread responses and idle connections are treated likewise: the oldest go, and only under pressure.

## Answers

The size of an answer is unknown until its texts arrive.

| Option | 128 searches of 64 MB, one run each |
|---|---|
| Reserve k times the largest passage at admission | Not built. 150 ordinary searches in flight would reserve 220 MB for 2 MB of text. |
| Count texts as they arrive, with one fetch for a whole batch | 719 MiB at the peak. 3 were answered, and 30 of 119 small searches beside them were refused. |
| **The same, with one queue per node that serves the smallest search first** | 800 MiB. 32 were answered, because large searches now complete one after another. 2 of 144 small ones were refused. |

Those two were refused because their ten texts of 64 KiB exceeded what counted as a small reservation, then 256 KiB and now 2 MiB.
A node has at most 8 fetches of 256 KiB open per gateway, which bounds its memory, and the delay of the scan replies behind them.

Admission later refused 12 of 129 small searches, because the large ones filled the limit on running searches. With a separate limit
for k above 128, two runs refused none.

On an oversubscribed machine, all of 24 searches for 120 MB each were once refused. A refused request kept its reservation until its error was
sent, so requests that grew together could all fail. A refusal now releases the reservation in the same atomic step. The failed run did not record
its errors' text, so this cause was read in the code; a unit test shows it.

## Long filters

Normalizing a filter of 2 MB takes 0.2 to 0.4 s if its characters expand 18-fold, and a scan thread did that in one step. A lower size limit would
have refused released requests, and the parser cannot resume. So filters over 32 KiB are parsed by one low-priority thread of their own, on nodes and gateways.

| Slowest other search beside 16 such filters, two runs each | Before | After |
|---|---|---|
| One scan thread, continuous searches | 2,051 and 1,774 ms | 16 and 14 ms |
| Two scan threads, five searches a second | 177 and 236 ms | 7 and 5 ms |

The 16 themselves now take 5.9 to 7.5 s instead of 3.6 to 4.2 s, and any other search with a body over 32 KiB queues behind them.

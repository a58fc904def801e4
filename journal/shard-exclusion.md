# When a shard is left out

## Problem

Three observations had one cause: a search took lateness, or another process's word, for evidence that a shard was unhealthy.

- During a `load` on 400 shards and six cores, answers left out up to 399 healthy shards as `unreachable`. A shard that had not answered by
  the deadline got that reason, and so did one whose fence had waited for 100 ms.
- While the controller reached no node and one node restarted, a saturated machine gave partial answers. A node counted as down after 100 ms
  of silence, so one stall beside the restart made a majority look dead. Pausing a node for 300 ms reproduces it at once.
- An aggregator that was cut off from the nodes reported every shard as unreachable, and the other gateways took that as final.

## Options

| Option | Verdict |
|---|---|
| Exclude only what the controller reports as unhealthy | Not built. Searches must work without a controller, and its own links can fail. |
| Longer timeouts alone | Not built. A client's short `timeout_ms` would still exclude healthy shards. |
| **Exclude only on evidence against half of the replicas, and refuse otherwise** | Chosen |

Evidence is a refusal for the replica's state, a failed connection, or a second in which a node has sent nothing or a fence has had no
majority. The cost is that the first second after a majority freezes gives 429s instead of partial answers.

## Result

With the same load on two cores of a saturated machine, 347 of 376 searches got a 429, 29 a full answer, and none a partial one.

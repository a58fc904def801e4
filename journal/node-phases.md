# A node that stops or starts

## Problem

A rolling restart had a p99 of 296 ms and refused 19% of the searches in its worst 2 s. A node that got SIGTERM simply exited, so its writes waited 1.5 s for the
failure timeout. A node that returned got the searches of each replica as soon as that was verified, while it was loading the next ones.

With shared layouts, that early return cannot help. The other two nodes still search the layouts that hold the shard, and the gateway sends two requests instead of one.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who hands over? | A command that drains the node first | Not built. systemd and containers only send a signal. |
| | **The node reports a phase, and the planner treats it as slow** | Chosen. No rule of safety changes, and the majority condition covers nodes that stop together. |
| Is the eviction activated at once? | Yes | Not built. When a whole cluster stops, the first node would lose its place in the in-sync set, and a restart would need both others. |
| | **Only by a write, as after a failure** | Chosen. An activation after the exit raises a floor, which repeats the searches of one round trip. |
| Who hides a starting node? | The node reports its replicas as unverified | Not built. It cannot tell whether others can answer. |
| | **The controller, while a majority is searchable without it** | Chosen. It is the rule for a hung disk. |

The first warm-up ended a second after the last restore. The first 2 s of searches then had a p99 of 77 to 139 ms, against 12 to 15 afterwards (one node on three busy
cores, 2 million passages, four runs). A profile showed a merge of all layouts, which the index defers until somebody searches. The node now starts those merges itself.

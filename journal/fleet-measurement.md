# Measuring a fleet without idle minutes

A minute of the full-size fleet costs 20 core-hours, and its first run had two flaws: the storm's traffic ended before its repair began, and a
miss did not name its bottleneck.

## The storm

The injection embeds every text again with the drifted model, 15 to 23 µs a row and replica, so it cannot take "a few seconds" for 5 million.

- **Cheaper wrong vectors**, such as flipped bytes, would no longer be a drift of the embedder. Rejected.
- **Keeping the right rows in the index** while the disk holds drifted ones would make the storm trivial, and measure nothing. Rejected.
- **Chosen: hold the repair** until every injection has ended (`hold_repair_seconds`), then release all shards together. The hold also covers the
  reinstall of the embedder, so the reported time has the whole repair. The traffic is extended until every replica is verified.

Evenly spaced shards were a trap. Placement repeats with the number of node groups, so shards 0, 6, 12 and 18 of 24 put two drifted replicas on
half of the nodes and none on the rest. The result now states the most on one node, and `--storm-stride` chooses.

## The check

Each phase had its own pass over the corpus, and embedding dominates a pass. All runs' samples are now checked in one. `QueryScorer` decodes a
passage for every query, so `BatchScorer` decodes it once, multiplies it with all projections of its cell, and adds term weights from a table of
the queries' terms. It shares no code with the index, and compares one passage in 256 with `QueryScorer`.

## Processor and stage times

Scraping all machines around each step would need the client's machine and synchronized steps. Instead, each machine samples its own counters
every 2 s, and afterwards cuts them at the recorded intervals. That showed at once that the first slice of format 3 was bound by its scan threads
(1.5 ms per search and shard), that merges were 23% of its load, and that the idle scrub took 0.3 cores a node.

## Mistakes

- A restart was measured while its merges still ran, and seemed slower than the older index. Each phase now waits for the layouts.
- A killed server was taken for gone while its threads still held its port.

## Unequal and lost machines

On the dense slice, the nodes used 3.9 to 5.7 of their six cores during the load, and the busiest set its duration. Each node also generated and
witnessed the passages of its own primaries, which was about a fifth of its processor time, while the gateways' machines were idle.

| Option | Verdict |
|---|---|
| Run the loaders at a low priority | A starved gateway holds write tickets and times out, and nice values do not reach across sessions under autogrouping. Not built. |
| Let only the groups that are ahead generate | A group would alternate between storing and generating, with idle cores in both states. Not built. |
| Tasks of 500,000 passages, three at a time for each group of nodes, given to the machines that report the most idle cores | Chosen. It needs no threshold, and the polls double as heartbeats. |

A task covers all six shards of a group, so the generator hashes each ID once per group instead of once per node. The check uses the same queue.
On one machine, with six nodes of which one was killed in mid-load together with its driver, the run finished unattended and none of 1,650 answers was
wrong. That shows the recovery, but not the gain, which needs unequal machines.

Before, a lost machine ended the run at the next barrier, after five idle minutes. A first version of the new report marked failed phases with the key
`error`, which a phase's count of failed requests already had.

The check takes 24 µs a passage for 2,000 answers, or about 35 s on the full fleet. Scoring blocks of 32 queries per axis saved only 8%, and was dropped.

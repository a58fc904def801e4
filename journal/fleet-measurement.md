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

# Bug 1150: floods of large requests delay searches (open)

**Found by** the developers. The known issues mentioned it without a row, although P16 promises the opposite.

**How it showed.** Beside bulk deletes of 120,000 long IDs, p99 of the searches was 488 to 550 ms on a gateway with two cores ([request-limits.md](request-limits.md)). That was before 0.1.2,
and came from one audit line of 120 MB: with shorter lines, p99 was 7 to 55 ms. Under an overload by searches, one shard of 0.3.0 had a median of 41 to 81 ms.

**Cause.** The other requests share the cores with the searches at a lower priority, which is not none. The bulk deletes were not profiled for this entry.

**Fix.** None was tried since. [Pacing](pacing.md) covers the bulk writes on the nodes, and may have changed the figure.

**Tests.** `python3 -m bench.events.interference --shards 1` measures both triggers, without an audit log. These are single runs on five cores of a busy machine. The first second includes the opening of connections, and is left out of p99.

| Further options | Median, ms | p99 of each second, ms | Searches without a full answer |
|---|---|---|---|
| `--operation none --count 50000 --rate 500` | 1.3 | 3 to 6 | None |
| `--operation flood --count 50000 --rate 500` | 1.6 | 5 to 31 | None |
| `--operation none --rate 20000` | 54 | 74 to 903 | 83% |

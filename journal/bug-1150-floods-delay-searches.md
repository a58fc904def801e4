# Bug 1150: floods of large requests delay searches (open)

**Found by** the developers. The known issues mentioned it without a row, although P16 promises the opposite.

**How it showed.** Beside bulk deletes of 120,000 long IDs, p99 of the searches was 488 to 550 ms on a gateway with two cores ([request-limits.md](request-limits.md)). That was before 0.1.2,
and was not measured again. Under an overload by searches, one shard of 0.3.0 had a median of 41 to 81 ms.

**Cause.** The other requests share the cores with the searches at a lower priority, which is not none. The bulk deletes were not profiled for this entry.

**Fix.** None was tried since. [Pacing](pacing.md) covers the bulk writes on the nodes, and may have changed the figure.

**Tests.** None.

# Bug 1.5: a repeated request was applied again after a release upgrade

**Found by** two independent testers (models), one of the core and one of the operator's tools.

**How it showed.** Release `5c69bda` applied a bulk request in which one line had the date `01/03/2024`. Others then deleted some of its passages.
After the upgrade, the client repeated the request with its `Idempotency-Key`, and the deleted passages returned. A put with the number `250.0`
did the same after an upgrade from `41f7d39`.

**Cause.** A batch's request ID was a hash of the lines as the gateway had parsed them, and the batches ended wherever the accepted lines filled
them. Every change to the parser, to dates or to walls therefore changed IDs.

**Fix.** `src/gateway/write/request_identity.h`:

- The ID, and each line's position in a batch, come from a parser that never changes, and that knows neither dates nor walls. A line that the
  gateway refuses keeps its position as a placeholder, which changes nothing.
- The gateway also computes the batches that each of the three releases would have built, and names their IDs in `WriteBatch.earlier_batches`. The
  shard skips each mutation that one of them recorded, and returns the recorded version. This works line by line, because one refused line moves the
  ends of all later batches. Through its placeholder, a line that only the earlier release accepted gets its first result too.

Two simpler designs were rejected. A hash of the raw body would apply a request twice if a client serializes it again with other spacing, which
the releases recognized. Keeping the IDs of `5c69bda` as the current ones would let the per-batch IDs of `41f7d39` match a current request that
reuses a key with more lines.

**Cost.** A request with a key is parsed twice, and a shard looks up about two more request IDs for each batch. This was not measured. If a client
reuses a key across the upgrade for another request, whose lines for some shard equal the whole earlier request, those lines count as repeated.

**Test.** `tests/compatibility/test_released_requests.py` repeats 57 requests on a cluster directory of each release, with and without a wall and
a date order.

# A proxy that repeats writes

**Found by** the developers, who changed only the example settings, as [proxy-retries.md](proxy-retries.md) tells.

**How it shows.** By default, nginx repeats a PUT or DELETE whose response was lost. The repetition can undo a later write, or get a 412 although the first
attempt was stored.

**Cause.** Without an idempotency key, the repetition has the same bytes as a new request.

**Fix.** Every write of passages by our own clients has a key, so a proxy's repetition returns the first result. `driftless update` and `driftless delete`
lacked one.

**Still open, and why.** For a client that sends no key, no fix in the server is possible. The requests put A, put B, put A may be a proxy's repetition or
a user who restores A. Two equal requests with `If-None-Match: *` may be a repetition, or two clients of which only one may win. nginx adds no header
that marks a repetition.

| Option | Verdict |
|---|---|
| Derive a key from the content | Not built. It would acknowledge and drop the write that restores A. |
| Let a failed condition pass if the content is equal | Not built. Two clients that increment a counter would both succeed. |
| Refuse writes without a key | Not built. It would break every program that follows the manual, also those without a proxy. |

**Test.** `test_put_that_a_proxy_repeats_does_not_undo_a_later_one` in `tests/client/test_abandoned_writes.py`. Its case without a key is expected to fail.

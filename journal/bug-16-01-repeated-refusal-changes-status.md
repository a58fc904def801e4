# Bug 16.1: a repetition of a refused write returned another status

**Found by** independent testers who recorded and checked client histories (models).

**How it showed.** A key with a wall put or deleted `ID#N` of a hidden document, with an idempotency key, and got a 403. Once the document was
visible, the repetition got a 412 about `If-Match`, which it had not sent. A bulk line did the same. Conversely, a conditional put got a 412, and
a 403 once the document was hidden. Nothing was applied, but W4 promises the first result.

**Cause.** Since [bug 3.1](bug-3-01-amendment-spreads-field.md), `refuse_hidden_documents` replaces the mutation by a placeholder whose condition always fails. The shard
records `kConditionFailedVersion`. The 403 exists only in the gateway, which computes it again for each attempt, and prefers it to any recorded refusal.

**Fix.** Open. Proposed, and not tried: let the shard record `kHiddenPassageVersion` for this placeholder, and return the recorded result in
`send_write` and `BulkWrite::send_result`. Existing log entries have to keep their outcome (bug 1.4).

**Test.** `test_repeated_refusal_returns_its_first_status` in `tests/security/test_repeated_refusal.py`, a strict xfail.

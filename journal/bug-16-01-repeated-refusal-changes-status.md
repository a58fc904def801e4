# Bug 16.1: a repetition of a refused write returned another status

**Found by** independent testers who recorded and checked client histories (models).

**How it showed.** A key with a wall put or deleted `ID#N` of a hidden document, with an idempotency key, and got a 403. Once the document was
visible, the repetition got a 412 about `If-Match`, which it had not sent. A bulk line did the same. Conversely, a conditional put got a 412, and
a 403 once the document was hidden. Nothing was applied, but W4 promises the first result.

**Cause.** Since [bug 3.1](bug-3-01-amendment-spreads-field.md), `refuse_hidden_documents` replaces the mutation by a placeholder whose condition always fails. The shard
recorded `kConditionFailedVersion`. The 403 existed only in the gateway, which computed it again for each attempt, and preferred it to any recorded refusal.

**Fix.** The placeholder has the field `is_document_hidden`, for which the shard records `kHiddenPassageVersion`. The gateway returns what the
shard has recorded. Existing log entries lack the field, and keep their outcome.

**Cost.** If the shard accepts no writes, such a bulk line gets a 503 instead of a 403.

**Test.** `test_repeated_refusal_returns_its_first_status` in `tests/security/test_repeated_refusal.py`.

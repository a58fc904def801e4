# Bug 2.3: an amendment deleted a concurrent put, and its wall's field

**Found by** independent testers of the gateway and of recorded histories (models).

**How it showed.** While an amendment shortened a contract, a put added `client=acme` to its last passage. Both succeeded, and no passage had the
field afterwards. Neither order of the two writes gives that result.

**Cause.** The amendment's puts required the version that it had read, but its deletes beyond the new end had no condition.

**Fix.** Every mutation of a document write has that condition. If it fails, the gateway reads the passage again, and replaces it only if it agrees
with the document in all fields that the amendment does not name. Otherwise the put stays, the other passages are replaced, and the reply is a 503.

The first version of the fix stopped at such a put. That left a mixture which no read returned, after nothing worse than a race. Replying 200 instead
was rejected, because a put with `If-Match` on the old version cannot be ordered after the amendment.

**Cost.** None without a race.

**Test.** `test_amendment_drops_no_field_that_a_concurrent_put_adds` in `tests/cluster/test_document_order.py`.

# Bug 1046: the retry of an applied wall got a 400

**Found by** an independent tester (a model).

**How it showed.** A keyed change of a wall was applied, and its field was then declared with a type that one value did not fit, or lost its last value. The retry and the cancellation got a 400.

**Cause.** The gateway checked the definition against the present schema and passages before it asked for the recorded outcome.

**Fix.** Before such a refusal, it asks the controller. It sends the deletion of an impossible name under the request's ID, which succeeds only as a retry, and thus needs no new message.
A cancellation was rejected as the query, because the retry of a refused change must be checked again.

**Cost.** Such a refusal of a keyed request needs the controller, and is a 503 without it. The reply to that retry lacks `field_types`, since the types of the original are not recorded.

**Tests.** `test_retry_of_an_applied_wall_succeeds_although_it_no_longer_fits`.

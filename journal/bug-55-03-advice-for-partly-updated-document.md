# Bug 55.3: the advice for a partly updated document failed

**Found by** an independent tester of the fixes for repeated requests (a model).

**How it showed.** A 409 advised repeating the interrupted update, or adding the document's ID to its filter. Both could get a 409 too.

**Cause.** A repetition with its key stops after any other update, even a refused one. Without its key, its filter still selects one part,
which is refused if the other part has been updated again.

**Fix.** The message advises a new request whose filter has only the document's ID, which works in both cases. It has no cost.

**Refused updates.** An update was recorded when it requested its lock. It is now recorded before it visits its first target, or when it succeeds
without one. Recording it at its first write would be too late: an update that writes nothing also confirms values, which a repetition must not undo.
An update that is refused after it has confirmed some values still counts, for the same reason.

By itself, that change split a contract in three of three runs. After a gateway's crash, the repetition no longer saw an update that waited for the
document's lock. The control run showed that the old code had the same race in a smaller window. With the fix of
[55.5](bug-55-05-update-during-a-repetition.md), neither run split a contract.

**Cost.** An update of passages that belong to no document takes one more log entry on shard 0.

**Tests.** `test_advice_of_a_refusal_completes_the_document` and `test_refused_update_does_not_prevent_a_repetition` in
`tests/api/test_filter_marks.py`. The three tests after the latter show which updates still stop a repetition.

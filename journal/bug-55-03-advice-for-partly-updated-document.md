# Bug 55.3: the advice for a partly updated document failed

**Found by** an independent tester of the fixes for repeated requests (a model).

**How it showed.** A 409 advised repeating the interrupted update, or adding the document's ID to its filter. Both could get a 409 too.

**Cause.** A repetition with its key stops after any other update, even a refused one. Without its key, its filter still selects one part,
which is refused if the other part has been updated again.

**Fix.** The message advises a new request whose filter has only the document's ID, which works in both cases. It has no cost.

**Still open.** A refused update prevents the repetition with a key, because an update is recorded when it requests its lock. Recording it at its
first write was considered, and not built: an update that writes nothing also confirms values, which a repetition must not undo.

**Tests.** `test_advice_of_a_refusal_completes_the_document` and, expected to fail, `test_refused_update_does_not_prevent_a_repetition`, in
`tests/api/test_filter_marks.py`.

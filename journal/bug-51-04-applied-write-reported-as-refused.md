# Bug 51.4: an applied write was reported as not applied

**Found by** an independent tester of the promises under faults (a model).

**How it showed.** `delete_passages` raised `UnknownOutcomeError` after 768 of 12,209 passages. After an unrelated amendment, its repetition
raised `RequestError`, which means that nothing was applied. Also, the cancellation of an interrupted `/v1/documents` returned a 409 for a line
that was wholly applied and readable.

**Cause.** The Python client took each call for a write's first attempt. The gateway cancelled all lines of an unfinished group without reading
its progress.

**Fix.** A 409 for a change by filter with the caller's key raises `IncompleteChangeError`. `UnknownOutcomeError` would have asked for a
repetition that can never succeed. If the same `Client` repeats a write with an unknown outcome and gets no final reply, the outcome stays
unknown. A cancellation reads the progress as a repetition does, and refuses only the lines with remaining work.

**Cost.** One more exception type. The cancellation of a begun group needs every shard.

**Tests.** `test_cancellation_acknowledges_the_lines_that_were_applied` in `tests/api/test_interrupted_groups.py`.
`test_a_conflict_of_a_repeated_change_by_filter_is_no_request_error` and `test_a_failed_repetition_leaves_the_outcome_unknown` in
`tests/client/test_retries.py`.

# The clients' counts and advice after a lost response

**Found by** the comparison of the manual's promises with each other, and by an independent tester of the clients (models).

**How it showed.** `UnknownOutcomeError` advised a repetition with its key, but `delete_passages` and `update_passages` took none. They returned only the
last attempt's count. `driftless update` and `driftless delete` left the repetition to the user, who could only send a new request. `load` reported a line
as rejected although an earlier attempt had applied a part of it.

**Cause.** The server ignored the key on these routes, and the command line forgot its earlier attempts.

**Fix.** The server applies such a request once, and counts all its attempts. Both methods take `idempotency_key`. Both commands repeat their request under
one key, with the code that `load` uses. After an attempt with an unknown outcome, each error says that something may have been applied.

**Cost.** While the cluster cannot take writes, the two commands fail after a minute instead of at once.

**Tests.** `test_change_by_filter_is_repeated_with_the_key_of_its_error` and `test_command_repeats_a_change_by_filter_under_one_key` in
`tests/client/test_abandoned_writes.py`.

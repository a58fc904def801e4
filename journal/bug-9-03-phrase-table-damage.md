# Bug 9.3: a flipped bit in the phrases' character table gave wrong counts until a restart

**Found by** an independent tester of the core (a model).

**How it showed.** After one flip on one node of three, a third of the counts were 0 instead of 30.

**Cause.** The table was a static constant that no check read.

**Fix.** A gateway compares the table with its checksum after it has normalized a request's phrases, and a node after each round of texts. On a
mismatch, the process logs an error and builds the table again, and the attempt fails as unavailable. A periodic check was rejected, because it
would leave wrong counts between two passes.

**Cost.** Hashing 1 MiB for each request and round.

**Test.** `a_damaged_character_table_fails_one_request_and_is_replaced` in `tests/unit/embedding/phrase_text_test.cpp`.

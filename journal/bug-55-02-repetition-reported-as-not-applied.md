# Bug 55.2: a failed repetition was reported as not applied

**Found by** an independent tester of the fixes for repeated requests (a model).

**How it showed.** `delete_passages` raised `UnknownOutcomeError` after 512 of 12,000 passages. After an unrelated put, its repetition found the
gateway down, and raised `UnavailableError`.

**Cause.** The fix of [51.4](bug-51-04-applied-write-reported-as-refused.md) recognized a repetition by the set of writes to cancel. The put had removed the delete from it.

**Fix.** Any call with the caller's key has an unknown outcome unless it gets a final reply. Remembering the cancelled keys would not cover a new `Client`.

**Cost.** A first attempt with the caller's key raises `UnknownOutcomeError` even if it was never sent, or got a 401.

**Test.** `test_a_callers_key_without_a_final_reply_has_an_unknown_outcome` in `tests/client/test_retries.py`.

# Bug 28.2: a repeated update or delete changed later writes if its first attempt had changed nothing

**Found by** a reader of the code for documents (a model), and reproduced on a cluster.

**How it showed.** A client gave up a delete by filter that was waiting for a document's lock. Someone then put a passage of a matching document.
The repetition deleted it with a 200, although the manual says that it leaves every match that was written since.

**Cause.** An attempt counted as a continuation only if the shards had applied mutations of an earlier one. Otherwise it replaced the recorded start.

**Fix.** It is a continuation whenever an earlier attempt has recorded its start. An attempt that ends in a 4xx has told its client that
nothing happened, so it clears that record. A 429 after a long wait for an amendment would otherwise turn the next attempt into a 409.

**Cost.** On a cluster with other updates or amendments, a change that a failure interrupts before its first mutation now needs a new key too.

**Test.** `test_repetition_keeps_a_later_put_if_the_first_attempt_has_changed_nothing` in `tests/api/test_repeated_changes.py`.
`test_writes_after_a_refused_attempt_are_no_later_writes` covers the clearing.

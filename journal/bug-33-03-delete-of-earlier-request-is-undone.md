# Bug 33.3: a repetition undid the delete of a request that had begun earlier

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** Two requests of several groups were interrupted. The older one was repeated, and deleted a document. The repetition of the
newer one then wrote it again, without the stored `client=acme`, and a key that denies `acme` read it.

**Cause.** The fix of [19.1](bug-19-01-unreached-group-undoes-writes.md) listed a delete line under its request's start, to hide it from that
request. That also hid it from every request that began later. A group that had begun did not list its deletes again when it was continued.

**Fix.** Shard 0 lists each change under the position of its own log entry, with a hash of its request, and a request ignores only its own. A
continued group lists its remaining deletes again. A row also keeps the request of its last evicted entry, and the position of the last one of
another request. Otherwise a request with hundreds of thousands of delete lines would be refused because of its own evictions.

**Cost.** About 11 more bytes for each listed document, and one more entry for a continued group with deletes. No release has these rows.

**Test.** `test_repetition_keeps_a_later_delete_by_a_request_that_began_earlier` in `tests/api/test_interrupted_groups.py`.
`test_own_deletes_are_no_later_writes_after_their_eviction` guards against needless refusals.

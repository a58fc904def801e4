# Bug 13.6: a document read returned two versions

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** The reading gateway paused while another completed an amendment.

**Cause.** The read checked the mark before and after its selection, and a whole amendment fits in between.

**Fix.** It selects, checks the mark, and selects again. Versions never recur, so equal selections are the state at the time of the check.
Otherwise it reads under the lock.

**Cost.** A second selection on every shard, and one request less to shard 0.

**Test.** `tests/cluster/test_paused_document_read.py`.

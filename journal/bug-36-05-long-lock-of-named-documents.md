# Bug 36.5: reads failed during a healthy update of many named documents

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** An update named 500 documents of 800 passages, and took 37 s. Reads of those documents got a 503 after 10 s.

**Cause.** A read waits for a running update ([33.6](bug-33-06-partly-updated-document.md)). A lock on named documents was bounded only by their
number, while one on listed documents covers about one page of passages.

**Fix.** A change that names several documents first counts their passages, and then locks at most one page of them, or one document, at a time.

**Cost.** One more read of those passages' metadata, and one lock for each page. This was not timed.

**Test.** `test_update_by_ids_locks_one_page_of_passages_at_a_time` in `tests/api/test_filter_marks.py`.

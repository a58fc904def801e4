# Bug 36.4: a repeated load stored a second document outside the wall

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** A load was interrupted before a new file. Someone loaded that file under another path with `client=acme`. The repetition then
stored it a second time without that field, and a key that denies `acme` read it.

**Cause.** A repetition kept the first attempt's target and acceptance of a line, although both depend on other documents.

**Fix.** No other request has seen a line of which no passage is written, so it takes effect after them. If it has alternative IDs or possible
duplicates, the repetition evaluates it again, and continues only if it is accepted for the same document. That covers a later duplicate or copy too.

**Cost.** Such a file has to be loaded again. A repetition also reads the texts of the documents that record no source, as a first attempt does.

**Test.** `test_repetition_stores_no_second_document_beside_a_later_load_of_its_file` in `tests/api/test_interrupted_groups.py`.

# Bug 62.2: a copy in another request of the same load left its wall

**Found by** an independent tester of the clients (a model).

**How it showed.** One `load --documents` gave a walled file a new text, and had a copy of that file 3 MB later. It exited with 0, and the walled
key read the copy. With `--concurrency 1`, the copy was refused.

**Cause.** The fix of [28.3](bug-28-03-copy-within-one-load.md) compares the lines of one request. `load` keeps 24 requests in flight, so the
search for copies ran before the amendment was stored.

**Fix.** One mechanism covers this bug, [62.3](bug-62-03-repeated-load-accepts-refused-file.md) and [62.4](bug-62-04-copy-before-its-amendment.md).
`load` first sends consecutive text files to the new `POST /v1/documents/check`, which runs a write's checks under its lock, and says which lines
amend a document. It then writes the amendments, waits, and writes the new documents. All new documents of a load have the same fields, so their
order does not matter for a wall on a field.

The check has its own path, because a gateway that ignored a header would write. A single text file needs no check. A named pipe's text is kept
in memory, and other files are read twice.

**Options that were not built.** One request at a time leaves 62.3 and 62.4. So does any single order: a new file must precede an amendment to
be compared with the old text, and follow it to be compared with the new one.

**Cost.** Each file is sent and split twice. These are seconds for 300 CUAD contracts (14.7 MB, 28,016 passages) in three alternating runs. The
client and a cluster with one node shared 4 cores of a busy AMD EPYC.

| | Before | After |
|---|---|---|
| First load | 1.21, 0.83, 0.80 | 1.39, 1.13, 1.34 |
| Reload | 1.16, 0.88, 0.98 | 1.80, 1.47, 1.61 |

With 400 shards on three nodes and the same cores, in two alternating runs, a first load went from 13.8 and 11.6 s to 26.3 and 21.3 s, and a
reload from 14.5 and 12.4 s to 23.2 and 22.0 s.

A load of several text files now needs a gateway of this release.

**Test.** `test_copy_of_an_amendment_in_another_request_needs_its_fields` in `tests/cli/test_copies_in_one_load.py`. The new route is also covered
by `test_check_names_no_document_with_a_hidden_passage` and `test_check_of_files_is_recorded_without_a_change`.

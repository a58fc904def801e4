# Files and writes were left out without an account

**Found by** an independent tester of the clients (a model).

**How it showed.** `load --documents` skipped a linked directory, and only counted it among the PDF files. With `room/*`, it ended at the first PDF
without naming the later files. In Python, one `Decimal` ended `write_passages` with a `TypeError`, and dropped the 4,000 valid writes before it.

**Cause.** The warning named one example. A file's error ended the loop over the files. The Python client encoded a write outside its accounting.

**Fix.** Each skipped file and link is named. A link is still not followed, since it may lead to another client's room. An unreadable file is reported,
and the later ones are loaded. After a failed request, each remaining file is named. A write that cannot be encoded becomes a `LineError`.

**Cost.** A directory with many PDF files gives as many warnings.

**Tests.** The last two of `tests/cli/test_load_failures.py`, and `test_write_that_cannot_be_encoded_does_not_stop_the_others` in
`tests/client/test_values.py`.

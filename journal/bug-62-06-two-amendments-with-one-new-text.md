# Bug 62.6 (open): two amendments with one new text are compared only in their order

**Found by** the developer who fixed [62.4](bug-62-04-copy-before-its-amendment.md) (a model).

**How it shows.** One load gives a visible and a walled document the same new text, which no stored document has. If the visible one is written
first, it keeps its fields and shows the text. The walled one is then refused, unless it is in a concurrent request.

**Cause.** The check before the writes compares each file only with stored texts, and a write also with the lines before it.

**What was tried.** The check and the two phases of [62.2](bug-62-02-copy-in-a-concurrent-request.md) were built, and the test still fails with
them, because both files are in the first phase. Nothing else was built. Writing walled amendments first needs an order among walls, which two
clients' walls do not have. Comparing all new texts with each other needs the rules for copies and templates in the client, or state in the gateway
that spans requests.

**Test.** `test_amendment_does_not_copy_the_new_text_of_a_later_amendment` in `tests/cli/test_copies_in_one_load.py` is expected to fail.

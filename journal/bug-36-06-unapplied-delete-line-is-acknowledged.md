# Bug 36.6: a repetition acknowledged a delete line that it never applied

**Found by** the developer of the fix of [36.1](bug-36-01-unwritten-line-is-acknowledged.md) (a model), in the code and with that fix's test.

**How it showed.** A request was interrupted before its delete line. An amendment of the document followed, and kept the stored metadata. The
repetition acknowledged the delete. In either order of the two, that metadata would be gone.

**Cause.** A delete line whose row another write had replaced always counted as superseded.

**Fix.** That of 36.1. The line gets a 409 unless all its deletes were applied or the document is absent.

**Cost.** Such a delete needs a new key.

**Test.** The sequences with `unreached_delete_line` and an amendment in `tests/api/test_repetition_orders.py`.

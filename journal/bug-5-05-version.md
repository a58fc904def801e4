# Bug 5.5: every release had the version 0.1.0

**Found by** an independent tester of the clients (a model).

**How it showed.** `pip install --upgrade` exited with 0, and kept the old client.

**Cause and fix.** The version had never been raised. The binary, the package, the OpenAPI document and the client are 0.2.0.

**Test.** `test_all_parts_have_one_unreleased_version` in `tests/operations/test_packaging.py`.

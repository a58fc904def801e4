# Bug 43.3: unchanged files were refused as copies

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** Of 400 unchanged files from 25 templates, which `183e2a3` had stored, over 100 were refused when they were loaded again.

**Cause.** While a load replaces them, a template's passages are standard in the old split and still rare in the new one. A file then seemed to resemble a replaced
contract more than its own stored version.

**Fix.** An amendment is compared with no other document if, in one split, it adds only standard passages to its own. With a single split, that was already so.

**Cost.** One more lookup for each passage of an amendment. This was not timed.

**Test.** `test_unchanged_file_is_accepted_while_its_template_is_stored_in_two_splits` in `tests/cli/test_file_identity.py`.

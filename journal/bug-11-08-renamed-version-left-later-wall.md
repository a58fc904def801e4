# Bug 11.8: a renamed version escaped a later wall

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** `load lease-v2.txt --metadata review=open` stored a new version without `client`. A key that was then created with `deny
client=globex` read it.

**Cause.** Every partial copy had the lenient rule that was meant for templates: it needed only one stored field, and those of the existing
walls.

**Fix.** The lenient rule applies only if all shared passages are standard ones, which 16 or more documents have. Any other partial copy
needs every stored field. A version that shares nothing but the template cannot be told from a new contract.

**Cost.** A contract from a template with fewer than 16 uses needs every field of its siblings, such as `review`.

**Test.** `test_renamed_version_needs_a_field_that_no_wall_uses_yet` in `tests/cli/test_file_identity.py`.

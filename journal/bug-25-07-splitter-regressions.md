# Bug 25.7: two wrong cuts from the fix of bug 5.11

**Found by** an independent tester of the clients (a model). No release had them.

| How it showed | Cause | Fix |
|---|---|---|
| In `8.1 These survive: 7.3 Fees; 8.2 Confidential Information and ...`, a passage started at 8.2. | Only a short title marked a reference. | A semicolon starts no clause after a colon or another number such as `7.3`. |
| The heading `2. のれん` started none. | `の` counted as a particle. | It does so only directly after the number, and no particle does after `2.`. |

**Cost.** A clause with a colon or a decimal amount is not ended by a semicolon within its line, as in the releases.

**Test.** The last two tests of `tests/api/test_splitter_cuts.py`.

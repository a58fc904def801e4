# Bug 25.9: an unchanged file was refused

**Found by** two independent testers (models).

This is a second report of [bug 31.2](bug-31-02-unchanged-file-refused.md), whose entry has the symptom, the cause, the fix and the test.

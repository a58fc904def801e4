# Bug 26.4: a report that was not kept

**Found by** an independent tester of the operator's tools (a model).

That tester's report was lost before this entry was written. Its fourth find is probably [bug 31.9](bug-31-09-restore-with-certificate-and-key.md) or
[bug 31.4](bug-31-04-remove-with-a-value.md). Both name such a tester as their finder, were fixed at the same time as bugs 26.1 to 26.10, and have a test.
Nothing that remains confirms this.

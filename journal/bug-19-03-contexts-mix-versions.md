# Bug 19.3: the dashboard shows contexts from two versions

**Found by** an independent tester of the clients (a model).

**How it shows.** A document is amended between opening the contexts of two of its hits in the dashboard. They show different versions without a
warning.

**Cause**, as read in the code. `createRangeReader` in `neighbors.js` compares only the passages of its own hit.

**Open.** No fix has been attempted.

**Test.** None yet.

# Bug 1.19: a flipped bit in the scorer's axes gave wrong answers until a restart

**Found by** an independent tester of drift repair (a model), with a debugger.

**How it showed.** 130 s after the flip, about one full answer in a hundred still differed, with no incident.

**Cause.** The scorer has its own copy of the cells' axes, which no anchor or witness reads. An index also keeps its first scorer, so reinstalling
the model would not have helped.

**Fix.** Every 2 s, each process compares the tables that the witness does not verify with their checksums: every scorer that is still in use, the
character table, both dictionaries, the term weights and the re-ranking statistics. A mismatch is a drift with the detector `scrub`. The reinstall
also replaces the axes inside each damaged scorer, so every index that holds it is right again.

**Cost.** One pass over a few megabytes every 2 s in each process. Answers can be wrong until that pass, as for other damage in memory.

**Test.** The two tests with flipped bits in `tests/unit/drift/drift_service_test.cpp`.

# Bug 10.7: a refused delete was applied after a crash and an upgrade

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On `5c69bda`, a walled key's delete got a 403 during a load. The nodes were killed and upgraded, and the passage was gone
from all replicas.

**Cause.** That of [bug 1.4](bug-1-04-log-replay-rules.md). During a load, applied rows skip the write-ahead log, so every replica replayed
the entry under the new rules.

**Fix.** That of bug 1.4: the migration marks each unapplied entry with its release's rules.

**Cost.** None beyond that fix.

**Test.** `LogMigrationTest.an_unapplied_entry_has_the_outcome_of_its_release`.

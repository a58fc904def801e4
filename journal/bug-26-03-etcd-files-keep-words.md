# Bug 26.3: etcd's files kept the words of an erased model

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A cluster had a drift incident under `5c69bda`. After the release upgrade, a model upgrade and an erasure, etcd's database, its
log and a new snapshot still had fitted words.

**Cause.** The controller rewrites such an incident, but etcd only adds a revision. A compaction frees pages without clearing them, and no request
to etcd removes its current log file.

**Fix.** Only the operator can replace etcd's files, so the upgrade has a new step: compact, defragment, and restore a snapshot into new
directories. The product is unchanged, and an operator who skips the step keeps the words.

**Test.** The finder's script passes with that step added, with the real binary of `5c69bda`. CI has no test, because its stored clusters have no
such incident.

# A wall on a document hid nothing of passages without that field

**Found by** an independent tester (a model).

**How it showed.** Passages `ID#N` were loaded without the field `document`. A count with `document=ID` found them, and a wall with that filter showed them.

**Cause.** A wall tested only the stored value, and a filter only the ID.

**Fix.** Where a match hides a passage, a wall tests both. An exception, in `none_of` or a key's `allow`, still needs the stored value, since the ID would
show more. The checks that had only a passage's metadata now get its ID: point reads, document reads, file lists and all writes. A filter's text is
part of log entries and of the ID of a key's wall, so its meaning had to stay: a process marks the text when it compiles a wall, and a log entry has
that mark from cluster version 2 on.

**Cost.** While some wall uses `document`, a write tests the walls once for each document, instead of once for each set of values. Until the upgrade is
finalized, an update or delete by filter follows the old rule.

**Tests.** `tests/security/test_wall_coverage.py`.

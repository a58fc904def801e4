# Bug 56.3: an outdated record in `published` hid a fork

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A damaged database had the only copy of a write, and an intact `published` that was one write old. An erasure deleted it.

**Cause.** `Database::complete_published_points`, from `7b28757c`, read the log only for a missing record.

**Fix.** It reads every readable log, and keeps the later of the two points.

**Cost.** A start reads each shard's log once more.

**Test.** `salvage_takes_the_later_of_the_published_record_and_the_log` in `tests/unit/replica/node_storage_test.cpp`. The simulator has no files.

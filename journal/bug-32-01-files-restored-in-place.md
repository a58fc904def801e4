# Bug 32.1: files that were restored into their directory did not count as copies

**Found by** an independent tester of the fixes of recovery (a model).

**How it showed.** Two nodes were restored as by `rsync --delete`, while every process that knew of later writes was away. A full answer lacked 30
acknowledged passages.

**Cause.** The fix of [bug 1.18](bug-1-18-outdated-majority.md) compared only the birth time of the database's directory, which such a restore keeps.

**Fix.** The marker of each write-ahead log and manifest has that file's birth time. Every lost write has changed a log, so a restore replaces one.
RocksDB deletes those files when it opens, so the node first deletes the empty file `birth` after a mismatch. It creates that file again, and its
birth time stands for the database's.

**Cost.** 16 bytes in each marker. The tests that need an unnoticed rollback now preload a library that keeps the birth times.

**What stays open.** A restore that overwrites the bytes of the existing logs, as `rsync --inplace` does, keeps their birth times, and is noticed
no more than a rollback of the file system. Comparing change times was rejected, because `chown -R` changes them too, as some platforms do at
each start of a container.

**Test.** `test_two_copied_directories_wait_for_the_third_although_no_process_knows_its_writes` in `tests/cluster/test_lost_disks.py`.

**Simulator.** It does not run the changed code, which recognizes a copy by its files. It only starts nodes on disks that are already marked as
copies.

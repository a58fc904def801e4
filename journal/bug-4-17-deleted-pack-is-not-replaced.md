# A deleted text pack was not replaced

**Found by** an independent tester of the storage layer (a model).

**How it showed.** A pack was deleted while its node ran. The scrub passed it, and the file stayed missing until a restart.

**Cause.** The scrub reads through the open descriptor, and never looked at the path.

**Fix.** Each step of the scrub checks that the path exists, and otherwise has the pack written again from the open file. It ignores another
file at that path, which may be an intact copy that an operator has put back.

**Cost.** One system call for every 64 texts that are scrubbed.

**Test.** `TextPackTest.writes_a_deleted_pack_again_from_its_open_file`.

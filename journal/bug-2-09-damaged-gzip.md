# A damaged gzip file overwrote passages before its checksum was read

**Found by** an independent tester of the clients (a model).

**How it showed.** After one flipped bit in an export, `load` exited with 1, but had stored 2,982 passages with a garbled client outside their wall.

**Cause.** A gzip member's checksum follows its content, and `load` sent the lines while it decompressed them.

**Fix.** The one reader of input files decompresses a gzip file to its end before it passes on any content. A pipe is copied to an unlinked temporary
file during that pass. Holding the content in memory instead would fail on large exports.

A second tester (a model) pointed out that a NUL byte beyond the first MiB of a plain file was found too late as well. Plain files get the same first
pass. Plain text from a pipe does not, because a generated corpus may be larger than the disk, and the lines before a NUL byte are intact.

**Cost.** Each file is read twice. Gzip data from a pipe needs its size in `$TMPDIR`, and is loaded only once the pipe has ended.

**Test.** `test_damaged_gzip_file_changes_nothing` and `test_file_with_a_late_nul_byte_changes_nothing` in `tests/cli/test_load_failures.py`.

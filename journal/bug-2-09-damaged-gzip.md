# A damaged gzip file overwrote passages before its checksum was read

**Found by** an independent tester of the clients (a model).

**How it showed.** After one flipped bit in an export, `load` exited with 1, but had stored 2,982 passages with a garbled client outside their wall.

**Cause.** A gzip member's checksum follows its content, and `load` sent the lines while it decompressed them.

**Fix.** The one reader of input files decompresses a gzip file to its end before it passes on any content. A pipe is copied to an unlinked temporary
file during that pass. Holding the content in memory instead would fail on large exports.

**Cost.** Each gzip file is decompressed twice. Gzip data from a pipe needs its size in `$TMPDIR`, and is loaded only once the pipe has ended.

**Test.** `test_damaged_gzip_file_changes_nothing` in `tests/cli/test_load_failures.py`.

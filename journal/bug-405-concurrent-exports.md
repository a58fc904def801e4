# Bug 405: a second export damaged a complete one

**Found by** an independent tester (a model).

**How it showed.** Two exports started into one directory. The slower one replaced a file of the faster one, which had reported success.

**Cause.** The command tested that the directory was empty, and created its first file much later.

**Fix.** It creates the subdirectory `export-in-progress`, which only one process can, and then checks that this is the only entry. It removes it at the end.

**Cost.** A killed export leaves that entry, so its directory is no longer empty.

**Tests.** `test_second_export_into_one_directory_is_refused` in `tests/backup/test_damaged_storage.py`.

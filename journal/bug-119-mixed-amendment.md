# Bug 119: a document read mixes two versions

This file is about the amendments. The database that opens with a gap is the other half of the bug.

## Found by

An independent tester (a model).

## How it showed

A document that a failed write of 0.2.0 had left mixed was deleted, and an export was loaded. A read then returned "New rent. Old term." with status 200.

## Cause

Only the export's manifest lists such documents. `restore` reads it, and `load` did not.

## Fix

If a file is listed by the manifest in its directory, `load` rejects the passages of the incomplete documents, names them, and exits with 1. A mark in the lines would also
survive a pipe or a copy, but would change the export's format, and miss the exports that exist. It was not built.

An amendment that failed before 0.2.0 has no fix: those releases recorded nothing, and puts of single passages leave the same rows. [Bug 2.11](bug-2-11-failed-amendment.md) has the argument.

## Cost

`load` tries to read one more file for each JSON Lines file.

## Tests

`test_mark_survives_two_restores_and_a_load_and_ends_with_a_replacement`. `test_failed_amendment_of_a_release_is_not_read_as_the_document` is still expected to fail.

# Bug 502: two sources counted as one, and one as two

## Found by

An independent tester (a model).

## How it showed

Two piped manifests, or two directories below an unsearchable one, deleted each other's documents. A link to a dated manifest was another source each
night, and `--source` failed under a new host name.

## Cause

A path that could not be resolved was hashed as typed, a manifest's link was resolved, and a file was recognized only by a digest with the host name.

## Fix

A sync of a pipe needs `--source`, and an empty name is refused. An unresolvable path stays absolute. A manifest is identified by its own path, and
the documents under its target's identity are listed too. Within a named source, the ID identifies the file. [sync-planner.md](sync-planner.md) has
the design and the timings.

## Cost

A linked directory is still identified by its target, so a link to dated directories needs `--source`. Without it, the files are refused.

## Tests

In `tests/cli`: `test_sync_of_a_piped_manifest_needs_a_source_name`, `test_link_to_each_nights_manifest_is_one_source` and
`test_named_source_continues_in_another_location`.

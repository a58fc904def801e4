# Bug 109: a word file of another history was used

## Found by

An independent tester (a model).

## How it showed

Two copies of a cluster diverged in the last eighth of a segment, and its last passage was deleted. With the other copy's file, counts were wrong.

## Cause

A start accepted a file if no live sample differed, although nothing had confirmed the versions after the last live sample.

## Fix

Two histories share a prefix, so a start deletes a file that has a live passage after its last live sample.

The rest of this bug is open: a text pack of another history is served, and so is a word file whose histories have the same texts at the sampled versions.

## Cost

After a start, a node builds each segment again whose last passage has been deleted since its build. Requests read its texts meanwhile.

## Tests

`WordStoreTest.drops_a_file_whose_history_diverges_after_its_last_live_sample`.

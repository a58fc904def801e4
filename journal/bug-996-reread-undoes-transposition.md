# Bug 996: the first sync after the upgrade undid a corrected amount

## Found by

An independent tester (a model).

## How it showed

A put had corrected `$150,000` to `$510,000` in a Word file of 0.3.0 with the unused header "Draft of 15 March". The first sync undid it without a warning.

## Cause

The order check of [bug 930](bug-930-reread-undoes-redaction.md) skipped every occurrence of a character that the omitted text had.

## Fix

The stored text must be an interleaving of the omitted text, in its order, and a subsequence of the new text. The search keeps one alignment for each count of omitted characters.
After 2^30 steps it ends, and the text is kept.

## Cost

A reader that reports omitted text in another order than 0.3.0 stored it makes the sync keep the text with a warning. By the code, that is a Word file with both an unused header and
omitted text in its body. Four unamended Word files, one with 3,000 clauses, were synced in 0.2 s without a warning, and the three with an unused header lost it.

## Tests

`a_new_reader_undoes_no_transposition_of_characters_that_it_also_omits`.

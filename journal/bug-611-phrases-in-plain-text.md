# Bug 611: phrases in plain text were missed around margins and in columns

## Found by

An independent tester (a model).

## How it showed

Release 0.2.0 found `change of control` around a running header, down a column of `pdftotext -layout`, and into a later line of a margin. Release 0.3.0 missed all three, the last two
also in the same stored data. It also cut rows that are aligned with spaces.

## Cause

Release 0.3.0 removed the rules for plain text when it began to read PDF files. Its tokenizer had one skip for a whole margin.

## Fix

The splitter records the margins of plain text again, and finds its boundaries in a copy without them. The tokenizer has a skip for each line of a margin, and a jump from each full line of a column to the
next. A skip would not do for columns: successive skips add up, so `shall` would have reached `be liable` over a whole line. Jumps are derived from the text, so they apply to stored passages.

Two sets of rules for margins were run on the 69 cases of the new test, most of which are those of 0.2.0:

| Rules | False matches | Missed |
|---|---|---|
| The PDF reader's, with a blank line as a gap of two lines | 4 | 7 |
| **Those of 0.2.0, and one for indented lines of a single page** | 0 | 0 |

The cases favor the second set, but the bug is a difference from its answers. The PDF reader relies on true distances from the edge, and so took `Section 9 Void.` and an amount for margins.
It missed footers that touch the body, and numbers without form feeds. With a blank line as a gap of one line, it failed 33 cases, because short pages misled its measure of the line pitch.

What remains was missed by 0.2.0 too: a margin that one page alone has, without a label or an indentation. `change of`, `Confidential`, `control` and `shall`, `NOT`, `be liable` then have the same layout, so
[no rule is right](bug-2-15-phrases-and-page-layout.md).

A margin at a cut between two sentences was at first not recorded, because 0.3.0 refuses an offset at the end of a text. Such a passage now keeps one LF after its margin, so no format changes.

A column is still followed only within one passage. Margins cannot express that jump: a skip over the last line's right column and one over the next line's left column would add up to a false match.
It needs a jump between passages in the tokenizer and the word index, which was not tried.

## Cost

The word index is rebuilt, which the upgrade does anyway. These are the µs of its build for each CUAD passage, from `word_index_benchmark` on one core of a busy machine, run alternately:

| Text | Before | After |
|---|---|---|
| As published | 3.7, 3.4, 3.5 | 3.7, 3.6, 3.5 |
| Wrapped and indented | 3.9, 4.1, 3.9 | 4.2, 5.8, 4.1 |
| Every passage in two columns | 3.9, 4.7, 4.0 | 17.2, 17.3, 17.2 |

The last was 28 µs with the byte-wise loops of 0.2.0. Paged plain text gets other passages when it is loaded again.

## Tests

`tests/search/test_plain_text_layout.py`, of whose first 69 cases 55 fail with 0.3.0, and its `test_phrase_skips_a_margin_between_two_passages`. The property test of the splitter now compares passages without their recorded margins.

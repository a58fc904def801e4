# Bug 602: the readers deleted numbers

## Found by

An independent tester (a model).

## How it showed

`66 ²/₃%` was stored as `66 /3%`. Of the PDF headers `Order 44710` and `Order 58823`, only the first was stored. Raised text in a footer was lost.

## Cause

Every short superscript number counted as a footnote mark. Margins were compared by a pattern without their numbers, and were copied without their superscripts.

## Fix

The text builder drops no superscript. The PDF reader removes a mark only when it has found the footnote, and never from an exponent or a fraction. Rows are
repeats only if they are identical apart from the page's own number. That number counts the pages while the rest stays the same, and does not exceed the page's
position unless it is bare. Counting alone is not enough: `Order 7001` and `Order 7002` count too. Margins and watermarks keep their superscripts.

## Cost

At first, the marks of a PDF's endnotes and of typed notes stayed in their sentences, and a tester found that 30 of 30 such paragraphs no longer matched as
phrases. They now move into the last margin, unless they may be a part of a quantity: after a number, a single letter, a unit or a formula, or before a slash.
Such a number moves too if it is the only mark with that number and exactly one later line starts with it raised, or if it follows a year and can be neither a square, a cube nor cents.
The others cannot be decided: `30⁴` with a note that starts with a plain `4.` has the same characters and positions as a power in a contract with a clause 4. If a
later line starts with the number, the sentence is therefore stored again without it, among the margins. A phrase then finds both readings, also the wrong one, and the sentence's other
words count twice. Optional tokens in the word index would avoid that, but are a new stored format. An excerpt whose pages are
numbered from 83 stores its footer for each page. Of 89 public PDFs, mostly pdfplumber's test files, none lost a word and 7 gained words (with bug 920's fix).
Reading them took 93.0 s before and 94.9 s after, in one run on a busy machine.

## Tests

`tests/ingest/test_pdf_words.py`, which also checks that each word of 150 random pages is stored, `test_word_content.py`, `test_raised_number_that_may_mark_a_note_matches_in_both_readings` and
`test_raised_number_leaves_its_sentence_only_as_the_mark_of_a_note`.

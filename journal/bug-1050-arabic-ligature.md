# Bug 1050: the Arabic ligature of lam and alef was reversed

## Found by

The [comparison with independent readers](reader-comparison.md), by a model.

## How it showed

`الأمم` was stored as `األمم`, and `لا`, which means "not", as `ال`. Four printed files lacked 1,121 of their 15,287 distinct words.

## Cause

Poppler gives a word's glyphs from left to right, but the two letters of this one glyph in reading order. The reader reverses the word, and so the ligature too.

## Fix

The letters are swapped back where the spelling is impossible: after another alef, and as a word by itself (but see [bug 1051](bug-1051-arabic-names.md)). That left 466 words absent. Elsewhere, `خلال` with the ligature and `خالل`
without it give the same characters, and `pdftotext` has no box for a letter. On a page with an impossible spelling, each such word is therefore also stored with its last pair swapped,
among the margins. That leaves 93.

Still open: a phrase misses such a word. A fix needs the glyphs, which only Poppler's library has, and that is under the GPL.

## Cost

The four files have 1,151 passages, where they had 1,123. Most of the added spellings are no words.

## Tests

`test_arabic_ligature_of_lam_and_alef_is_in_reading_order`, and the expected failure `test_arabic_ligature_within_a_word_interrupts_no_phrase`.

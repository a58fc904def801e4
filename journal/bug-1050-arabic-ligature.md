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

Those rules left phrases broken, since the characters do not say where a ligature is. The file does: in its font's `ToUnicode` map, or in an `ActualText`. The reader now replaces the pair there by a private
character before it runs `pdftotext`, and expands that character afterwards. The stream is compressed anew into its old size, so no offset changes. An incremental update was rejected,
because it could revive a superseded object. A page whose ligatures are marked needs none of the rules above.

Mozilla's three Arabic notices, printed by LibreOffice and by Chromium, have 978 clauses of six or more words. A script missed 332 of them before, and 87 now. Of those, 74 are in Chromium's files, and were not examined.

Still open: an encrypted file, a font that has only glyph names, and a stream that zlib cannot compress as well as its writer did. They get the rules above. Ligatures of other letters are still reversed.

## Cost

The four files have 1,151 passages, where they had 1,123. Most of the added spellings are no words. A marked page has none.
Reading 1,504 public PDFs took 18.2 and 24.8 s before the marks, and 23.2 and 20.9 s with them, on a busy machine. Two of them changed.

## Tests

`test_arabic_ligature_within_a_word_is_told_from_its_letters`, `test_arabic_ligature_of_lam_and_alef_is_in_reading_order`, and the expected failure `test_arabic_ligature_within_a_word_interrupts_no_phrase`.

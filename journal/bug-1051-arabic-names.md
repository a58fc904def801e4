# Bug 1051: correct Arabic and Persian words of a PDF were rewritten

## Found by

An independent tester (a model).

## How it showed

`محمد ال سعود` was stored as `محمد لا سعود`, and the Persian `وال استریت` as `ولا استریت`.

## Cause

The fix of [bug 1050](bug-1050-arabic-ligature.md) took the words `ال`, `وال` and `فال` for impossible spellings.

## Fix

The ligature is about one letter narrower than the two letters, so the word's width decides, measured in the mean letter width of its page. A word that is over 0.5 letters
narrower than its letter count is the negation. From 0.1 to 0.5, its line is stored in both readings, if the page has another reversed ligature and no Persian letter.

Rewriting no word on a Persian page failed: it lost the negations of the Arabic quotations in a Persian book.

## Cost

One sentence with three such words and three negations was printed in seven fonts. Six gave all six words correctly, and KacstOffice had one of them only in the second reading.
A printed Persian file had 54 of the two commonest negations, mostly from fragments of words, and now has 8. In a justified Arabic file, such fragments still become negations.

## Tests

`test_arabic_word_of_alef_and_lam_is_no_negation`.

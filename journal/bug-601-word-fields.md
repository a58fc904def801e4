# Bug 601: Word's fields lost their values, and equations joined numbers

## Found by

An independent tester (a model).

## How it showed

"The tenant may not sublet" was stored as "The tenant sublet", and the equation 1/2% as 12%.

## Cause

The reader took only the runs of a field's stored result. Form fields, buttons, symbols, `EQ` and `AUTONUM` have none. It concatenated the arguments of an
equation, and ignored the character data of elements that it did not know.

## Fix

A field without result text is evaluated from its code and form data. One that cannot be evaluated is named in a warning. Equations are written on one line,
and an unknown structure separates its arguments. The rule for elements is inverted: character data is stored unless the element is known to be invisible, and an
unknown element of a run that has no text is named. Of alternative contents, the first with text is read. The font Symbol is mapped to Unicode.

The same change reads a field's marks within a tracked deletion, and ignores a field that never ends. Both hid the rest of the file (a part of bug 925).

`LISTNUM` is only named, because its number depends on the paragraph's list, and a wrong number would be worse. `AUTONUM` follows the specification, and was not
compared with Word. The reader version is now 2, so a sync reads stored files again.

## Cost

Each story with a field is traversed once more. Of 62 public test files of python-docx and mammoth, none lost a word or got a new warning, and 3 gained words.

## Tests

`tests/ingest/test_word_content.py`. All its tests fail on 0.3.0.

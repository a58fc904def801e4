# Bug 944: groups of letters were fused, and a readable form was refused

## Found by

An independent tester (a model).

## How it showed

`A B C  D E F` was stored as `ABC DEF`. A PDF with real pages and `/NeedsRendering true` was refused. The settings of a linked Word object stood in its
sentence. 0.3.0 read all three.

## Cause

The fix of bug 606 took any row of letters with two sizes of gap for expanded text. That of bug 605 judged a form by its catalog alone, and that of bug 601
reads unknown elements.

## Fix

Expanded text needs a group of at least four letters that has a vowel and is not in alphabetical order. The gaps cannot decide: 12 pt Times that is expanded
by 3 pt has the gaps of one and three spaces. A form is refused only if its text has at most 2,000 bytes and names Adobe or Acrobat, and is otherwise read
with a warning. `OLEObject` has no text.

## Cost

Poppler reports the same boxes for the list `B A D C  A B` and for expanded words, and people type `W I T N E S S E T H` with spaces. So such a line is stored in
both readings, the less likely one among the margins, where a phrase does not continue into the next line. No real XFA form was tried.

## Tests

`test_groups_of_single_letters_stay_apart`, `test_letters_that_may_be_expanded_match_in_both_readings`,
`test_dynamic_form_with_stored_pages_is_read` and `test_settings_of_a_linked_object_are_no_text`.

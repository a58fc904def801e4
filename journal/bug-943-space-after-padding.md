# Bug 943: white space after base64 padding dropped text

## Found by

An independent tester (a model).

## How it showed

A space after a padded chunk lost the rest of the body, and two spaces between encoded words the rest of the subject.

## Cause

The fixes of bugs 608 and 925 expected exactly one separator.

## Fix

White space around a line of base64 and between encoded words is ignored.

## Cost

Not measured.

## Tests

`test_white_space_after_base64_padding_ends_no_text`.

# Bug 940: extended charsets lost characters

## Found by

An independent tester (a model).

## How it showed

GBK with a euro sign and EUC-KR with a postal mark were refused, and the yen sign of Shift JIS became a backslash.

## Cause

The fix of bug 608 used glibc's wider charsets, which are no supersets.

## Fix

A body that the extension cannot decode is decoded in its named charset. Shift JIS keeps its yen sign. The encoded words of header fields are decoded by
the same function, after adjacent ones are joined.

## Cost

Not measured.

## Tests

`test_charset_keeps_the_characters_that_its_extension_lacks`.

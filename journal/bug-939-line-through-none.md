# Bug 939: text that was not struck left its sentence

## Found by

An independent tester (a model).

## How it showed

With the style `text-line-through:none`, "may not sublet" was stored as "may sublet".

## Cause

The reader searched the style for the substring `line-through`.

## Fix

It reads each declaration's name and value.

## Cost

Not measured.

## Tests

`test_body_has_the_text_that_it_shows`.

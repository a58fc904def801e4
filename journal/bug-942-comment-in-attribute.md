# Bug 942: an attribute dropped the rest of an e-mail

## Found by

An independent tester (a model).

## How it showed

After `<!` within an attribute's value, the body was lost.

## Cause

The removal of irregular comments ignored their context, and took the closing quotation mark along.

## Fix

It skips start tags, scripts and style sheets.

## Cost

Not measured.

## Tests

`test_body_has_the_text_that_it_shows`.

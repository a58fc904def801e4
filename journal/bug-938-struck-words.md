# Bug 938: struck words were fused

## Found by

An independent tester (a model).

## How it showed

`<s>100</s> <s>200</s>` was stored as `100200`, also from Word.

## Cause

White space that was not struck neither ended nor separated the struck text.

## Fix

It separates it.

## Cost

Not measured.

## Tests

`test_body_has_the_text_that_it_shows`.

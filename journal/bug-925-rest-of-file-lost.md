# Bug 925: the rest of a file was lost after an irregular part

## Found by

An independent tester (a model).

## How it showed

Text was missing after `<!-->`, after base64 padding, after the first message of a mailbox, and after a Word field whose end was a tracked deletion.

## Cause

Each parser stopped or kept hiding text, and reported nothing.

## Fix

Irregular comments are removed, base64 continues after padding, and the messages after a multipart one are read as an attachment, with a warning. Field marks
count within deletions, and a field that never ends is ignored.

## Cost

Each base64 part is copied once more.

## Tests

`tests/ingest/test_email_content.py` and `test_word_content.py`.

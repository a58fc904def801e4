# Bug 609: one attachment refused its whole e-mail

## Found by

An independent tester (a model).

## How it showed

A CSV file in a wrong charset, an attached `.p7m` file or a truncated attached e-mail got the e-mail refused.

## Cause

An attachment's errors, and the parser's warnings about it, counted as the message's.

## Fix

An attachment that cannot be converted keeps its bytes, and its own reader refuses or skips it. Only an S/MIME body counts as encrypted. If the message's own
parts have their closing boundaries, the parser's warnings are left to the attached e-mail.

## Cost

None that was measured.

## Tests

`test_unreadable_attachment_is_named_and_the_body_is_loaded` in `tests/ingest/test_email_content.py`.

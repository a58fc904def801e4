# Bug 1132: a walled e-mail that was forwarded as an attachment was stored outside its wall

## Found by

An independent tester (a model).

## How it showed

An update put an e-mail with CRLF line ends behind a wall. A sync stored the same bytes, attached to another e-mail, without that wall.

## Cause

A later wall follows the digest of the bytes. GMime wrote the attached e-mail anew with LF, and a text attachment was hashed after the conversion of its charset.

## Fix

An attached e-mail is the range of the file between the blank line before its header and the delimiter of its multipart. A text is hashed before its conversion.
Writing it anew with its own line ends was tried first, and reproduced only 112 of 177 public e-mails.

## Cost

118 public e-mails were attached to another. Their texts are unchanged, and one PDF in a binary part is now read, which the rewritten line ends had damaged.

## Tests

`tests/unit/ingest/attachment_hashes_test.cpp`.

## Regression of the first fix

An independent tester (a model) found that an attached e-mail was refused if its first line is no header field, such as `Microsoft Mail Internet Headers Version 2.0`. GMime skips that line only within another e-mail.
The reader now drops such lines, and still hashes all bytes. Parsing what GMime writes would change the line ends, and so the hashes, of nested attachments.

A later tester found that skipping the lines before a header also skipped the body of an e-mail without one. The search for a header now ends at the first blank line, so that attachment is refused by name, as in 0.3.0.
The tester's script failed before, and its unit test ran only after the fix.

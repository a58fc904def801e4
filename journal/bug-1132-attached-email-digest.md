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

# Bug 926: inline PGP and inline scans loaded silently

## Found by

An independent tester (a model).

## How it showed

A PGP message in a plain body was stored as ciphertext. A photographed page with a `Content-ID` was skipped without a word.

## Cause

Encryption was recognized only by media type, and every image with a `Content-ID` counted as a logo.

## Fix

A body that starts with a PGP message is refused, and a later one is named in a warning. An inline image is named, unless it belongs to an HTML body and has at
most 32 KiB. It is no attachment, so the numbers in the IDs of unnamed attachments stay.

## Cost

A large logo gets a warning.

## Tests

`tests/ingest/test_email_content.py`.

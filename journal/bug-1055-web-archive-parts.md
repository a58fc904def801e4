# Bug 1055: an imported web archive lost text silently

## Found by

An independent tester (a model).

## How it showed

An MHTML part with a `name` parameter was not stored. Imported HTML in Windows-1252 or UTF-16 was reported as unread.

## Cause

A named part counted as an attachment, and all of an archive's attachments and warnings were discarded as pictures.

## Fix

Each HTML or plain part of an archive is text. Only pictures, fonts, style sheets, scripts and Word's settings are skipped, and any other part gives a warning.
HTML that is not UTF-8, and whose part names no charset, is decoded by its byte order mark or its `<meta>` element.

## Cost

None of 2,450 Word files and 341 e-mails changed.

## Tests

`test_web_archive_loses_no_part_silently` and `test_imported_html_is_read_in_its_charset`.

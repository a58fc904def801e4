# Bug 605: a PDF loaded without its text, or was refused although it had some

## Found by

An independent tester (a model).

## How it showed

A stamped scan of one page, a portfolio and a dynamic form loaded as their stamp or cover. Two copies of a letter were refused as a scan.

## Cause

A margin was known only by comparison with body text or other pages, so a lone stamp was text and a repeated page was all margin. Nothing read the catalog.

## Fix

Text within 40 points of the top or bottom does not count against a scan. A first version used 5% of the height, and refused a public file whose media box is
much larger than its visible page. A page whose rows would all be margins keeps those outside the edge zones, if they are at least two with 64 bytes.

Portfolios and dynamic forms are refused by name. Their catalog entries are sought in the file and in its object streams, which the checksum test unpacks anyway.
A portfolio's files are not read as attachments.

## Cost

Three more searches through the file's bytes. 85 public PDFs took 2.7 s instead of 2.8, in one run.

## Tests

`tests/ingest/test_pdf_words.py`.

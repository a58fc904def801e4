# Bug 615: scanned pages, embedded files and LISTNUM fields were left out

## Found by

An independent tester (a model).

## How it showed

A PDF with some scanned pages, and a Word file with an imported or embedded file or a `LISTNUM` field, loaded with a warning and the exit code 0. Of 462 public
Word files, 23 had such text. Three consisted of an imported file, and were refused as empty.

## Cause

The Word reader opened only XML parts, and had no lists for fields. The PDF reader could not tell a scanned page from a blank one, so it could not fail for either.

## Fix

`LISTNUM` counts in its list as ECMA-376 17.16.5.33 says. No public file had one, so that is checked only against the standard. An imported file is read at its
position, and the file of an object becomes a note. libgsf opens the compound files of Acrobat and of the Windows packager. For any other object, the text records of
the EMF picture are read. They hold what Word shows, with a spreadsheet's numbers as they are formatted, and need no reader for each application.

`pdftoppm` renders each page without text at 36 dpi. The page is a scan if it has dark pixels outside its words that are no straight lines. A list of the pages' images
was not tried: it would report the blank backs of a duplex scan, and miss letters that are drawn as outlines.

In a file with images, a page with at most 200 letters is rendered too, since a scan may have a typed heading or signature. It counts if ten bands of such pixels have the height of
print. All 12 test pages from three rasterized documents were found: plain, with a heading, skewed and faint, and cropped to a few lines.

Content that cannot be read is an error with the exit code 1, and the rest of the document is stored. Refusing the whole file would lose its other pages.

## Cost

Of 1,759 public PDFs, 24 had the warning, and 7 have the error. Their pages hold pictures or fonts without a mapping, which only OCR could tell from text. A scan on a page with
more text is not detected. Rendering the sparse pages raised the time for those files from 38 to 56 s, in one run on a busy machine, and most for files of one page. A sync does not repeat the error for
an unchanged file. The binary needs libgsf.

## Tests

`tests/ingest/test_word_embedded_files.py`, `test_listnum_fields_have_their_numbers`, `test_scanned_page_fails_the_load_and_the_other_pages_are_stored`,
`test_blank_page_is_no_error` and `test_scan_below_a_typed_heading_fails_the_load`.

## Pages with text only at their edges

Text within 40 points of the top or bottom counts as the stamp of a scan. That refuses 204 documents of a later set of 1,753 public PDFs and 352 e-mails that 0.3.0 read. Of those, 192 have pages at most 200 points high.
None has over 140 characters: `testPDF_bookmarks` has one line at the top of each page, and `issue1249` an evaluation notice and a date.
A contract is refused only if most of its pages have nothing between those two zones, and the load then fails with the file's name. So the rule stays.

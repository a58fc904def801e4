# Bug 707: a spreadsheet converted some cells of a CSV export

## Found by

An independent tester (a model).

## How it showed

LibreOffice Calc, with the detection of special numbers, read `MAR-12` as a date and rounded the JSON number 410020240315000123.

## Cause

The apostrophe was added only to texts of digits and a few signs. Numbers never got it.

## Fix

A text gets it if it has a digit, and otherwise only punctuation, currency and percent signs, and the words of a date or a time. So do the texts `true` and `false`.
The exceptions remain: short plain numbers, clause numbers such as `8.1.2`, and ISO dates, which keep their meaning.

A number gets it if it has over 15 digits and is at least 10¹². Marking every number of over 15 digits failed: scores have 17, and must stay sortable.

A tester then saw Calc convert `TRUE ` and ` false`, so the names of booleans are compared without surrounding white space.

## Cost

Cells such as `5%` and `1 May 2024` now show an apostrophe, and are text. The names of months are the English ones. Excel itself was not run.

## Tests

`test_calc_shows_each_cell_as_it_is` opens the export in Calc. `test_cells_stay_text`, `test_python_writes_the_same_file_as_the_command` and
`test_export_keeps_cells_as_text` check the three writers against one list.

## A later find

An independent tester (a model) saw Calc convert numbers and dates with U+00A0 or U+202F. All three writers now test a cell with those characters as spaces, and the list of cells has four such values.

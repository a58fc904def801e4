# Bug 1139: a PDF table with centered cells lost the sentences that cross a page

## Found by

An independent tester (a model).

## How it showed

In two tables that LibreOffice printed, 4 of 24 sentences each had the other cell's amount or the repeated header within them.

## Cause

A cell that starts below the first line of its neighbor was taken for a table within that neighbor. And the repeated header was merged with the lines below it, like cells that are drawn line by line.

## Fix

A cell that is vertically centered beside its neighbor belongs to its row. A short cell does not continue in lines that are twice as wide.

The two tables now miss 1 and 4 sentences, which belong to the row of bug 606. There, the row's number joins its second cell like a label, so the row has fewer cells than the others.
Accepting such a row as aligned fixed the first table, but made the two columns of a published paper a table, and was dropped.

## Cost

17 of 1,504 public PDFs have other cells, mostly in diagrams. The 20 files of `bench/ingest/print_layouts.py --seed 11` lost no sentence, and gained two.
One of them has another order now, so a sync keeps its text of 0.3.0 (bug 930).

## Tests

`test_vertically_centered_amount_is_a_cell_of_its_row`, and `test_rest_of_a_cell_does_not_join_the_repeated_header`.

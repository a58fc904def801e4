# Bug 936: right-to-left PDFs swapped an amount and its unit

## Found by

An independent tester (a model).

## How it showed

`100 USD` was stored as `USD 100`, which 0.3.0 had read correctly.

## Cause

The fix of bug 606 appended a number to any Latin words to its left. Both orders are drawn alike.

## Fix

That part of the fix is undone. A first version let only several Latin words take the number, which still reversed `100 US dollars`.

The Unicode bidirectional algorithm lays out `Windows 10` as one left-to-right run, and `10 Windows` as two runs from right to left. Both put the number on the right, so no
rule on positions can be right for both. The line is therefore stored in the other order too, among the margins.

## Cost

A phrase also finds the wrong order. It finds `Windows 10` only within that line.

## Tests

`keeps_an_amount_before_its_unit` and `test_number_beside_a_latin_name_in_hebrew_matches_in_both_orders`.

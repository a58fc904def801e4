# Bug 936: right-to-left PDFs swapped an amount and its unit

## Found by

An independent tester (a model).

## How it showed

`100 USD` was stored as `USD 100`, which 0.3.0 had read correctly.

## Cause

The fix of bug 606 appended a number to any Latin words to its left. Both orders are drawn alike.

## Fix

That part of the fix is undone. A first version let only several Latin words take the number, which still reversed `100 US dollars`.

## Cost

`Windows 10` and `Halcyon Fund 2020` are reversed, as in 0.3.0.

## Tests

`keeps_an_amount_before_its_unit`.

# Bug 106: a range deleted passages that matched only one reading of its bound

## Found by

An independent tester (a model).

## How it showed

`{"amount": {"gte": 1000, "lt": 5000}}` deleted a passage whose amount was a date. `signed<202406` deleted one of the year 2025.

## Cause

Any four digits were also read as a year, and six or eight digits only as an amount.

## Fix

A condition now also lists the stored values that the other reading would decide differently, and a request that meets one gets the 400 of an undecided value. For a bound without separators, those are found
in each ascending sequence of numeric dates: the years, the months and days with the year first, and each month or day with the year last. The first version read stored numbers only in the bound's
own order, so an independent tester (a model) still deleted `15012025` with `lt 20240601`.

Walls ignore that list, so none shows more or less, and they keep their version of the value rules. `skip_unreadable` leaves such values out. In a logged filter it does so only with a new field,
since replicas of two releases must apply an entry alike. Until the finalization, an update or delete that would skip such a match gets the 400 instead.

The first version never let `skip_unreadable` leave out a match, which needed no field. An existing test of lists showed that this broke the documented remedy.

Rejected options:

- Refusing every bound that may be a date. `amount<102000` and `signed>=20240101` would fail on data that both readings decide alike.
- Reading bounds of the year 9999, such as `99999`, as months. Those are common amounts.
- A new version of the value rules in the filter's text. It would have waited for the finalization, and changed every stored copy of a filter.

## Cost

A range such as `amount<12000`, which may be January 2000, now fails on a stored `2000` until the field is declared or the bound is `12000.0`.

At first a whole sequence was one interval, which included numbers that are no dates, such as 189882. The mixed benchmark, whose amounts are undeclared, then had 6 of 29,831 searches refused.
Now only consecutive dates share an interval, which raises a search with a month as its bound to 12.9 ms. The benchmark still had 6 of 30,012 refused, each for an amount that is a date too, such as 21912.

Such a bound adds some hundred intervals to its condition. On 20,000 passages and a busy machine, the median of 200 searches was 2.9 ms with `gte 20220101`, and 1.2 ms with `20220101.0`.
With a binary search in each of the 732 sequences of days, it was 6.3 ms. A declared field costs nothing more.

## On a large node

Each segment looked up and copied all of those intervals, so a search that did not fail early took far longer on 30 million rows. A dictionary now divides the intervals in halves until none has an attribute
near it, the filter of the undecided rows is built once with its cheap conditions first, and the numbers are sorted as integers. The times are ms on one thread, from the harness of [conjunctions.md](conjunctions.md).

| Filter on `amount` | Before | After the lookups | After the sorting |
|---|---|---|---|
| 20220101 to 20231231, with two narrow conditions | 69, 70, 69 | 1.5, 1.4, 1.4 | 1.2, 1.1, 1.1 |
| 11893 to 11985, with them | 224, 223, 225 | 3.5, 3.6, 3.7 | Not measured |
| The former alone, which gets the 400 | 1.9, 1.9, 1.9 | 0.9, 0.9, 0.9 | 0.7, 0.7, 0.7 |
| Parsing 400 random bounds of that kind, with equal results | | 4.6, 4.3, 4.1 | 2.7, 2.5, 2.4 |

There, 13 of 30,000 mixed searches got the 400. That is too few for the p99, but nearly half of the misses that the objective allows. The benchmark now follows the manual, and writes its amounts with a decimal point.

## Amounts with cents

An interval of consecutive months also held the fractions between them, so `11907.5` got the 400 under `gte 11901`, and `skip_unreadable` dropped it. Each month of five or six digits now has its own interval.
On 20,000 passages, that raised the median search with `gte 11901, lt 21900` from 1.14, 1.28 and 1.07 ms to 1.89, 1.95 and 2.09 ms. Days would take up to 440,000 intervals, so they keep theirs.

The 400 for a whole amount such as 11907 cannot go. It is also January 1907, the two readings disagree, and a delete may not rest on a guess.

## Tests

`tests/api/test_ambiguous_bounds.py`. `test_a_range_matches_the_readable_dates_in_it` expected a bound such as 9998 to match undeclared dates, against the manual, and now expects the 400.

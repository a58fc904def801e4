# Bug 120: `skip_unreadable` dropped strings that spell numbers

## Found by

An independent tester (a model).

## How it showed

`{"fee": {"gte": 10, "skip_unreadable": true}}` counted `"12.50"` under 0.2.0, and silently left it out under 0.3.0.

## Cause

Release 0.3.0 made every string with a digit undecided under a range, and the option drops all undecided values.

## Fix

With the option, a range on an undeclared field treats a string with the syntax of a JSON number like that number. A string that the bounds might not match as a date is still left out, such as `"3.2025"`
for `lt 202406`. The first version read `"1500.25"` as a year before `2024-03-01`, which an existing test of deletes caught.

Walls never compare such strings, so none shows more, and the value rules keep their version. A logged filter compares them only with `skips_undecided_values`, which needs cluster version 2.
Until then, an update or delete that such a string would match gets a 400.

Rejected options:

- A 400 for a string that would match. The option exists to avoid that error, and the field may have other values that fit no declaration.
- Comparing all amounts, such as `"$1,500"`. No release did. Their attributes differ from those of `"12.50"` only after the number, so no interval separates them, and the latter got a type of their own.
- Comparing them without the option too. A range cannot then tell a string that it rejects from one that it cannot read.

## Cost

A string such as `"12.50"`, which is not the shortest spelling of its number, has one more attribute in memory. With the option, a bound that is a date adds up to 400 intervals.

## Tests

`tests/api/test_number_strings.py`. `test_a_list_matches_a_range_if_one_element_does` expected a wall to show all that the option matches, and now excepts these strings.

## Regression of the first fix

An independent tester (a model) found that `gte 2020` matched `"3000.50"`, although it leaves out the number 3000.5. A year bound accepts only integers of four digits, but the strings' attributes have the fractions between those.
A year bound now compares only the usual years, as a date bound did already.

Such a bound then left out `"2500"`, and matched the number 2500. One interval for each integer and both types of strings fixed that, but the median of 150 searches with `gte 2020` over 20,000 passages rose
from 1.0-1.2 ms to 14-29 ms. With the usual years it is 1.0-1.2 ms.

A string of four digits that is no usual year now has a second attribute, of a type of its own, which needs one interval. With 20,000 random strings of four digits, that median was 1.1, 1.8 and 1.3 ms before,
and 1.2, 1.4 and 1.3 ms after, run alternately. Each such value takes one more attribute in memory, which was not measured.

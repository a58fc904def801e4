# Bug 2.7: a date order rewrote a matter number

**Found by** independent testers of the clients and of the earlier reports (models).

**How it showed.** `--date-order dmy` stored the matter `10/11/12` as `2012-11-10`, outside its wall. A second `Date-Order` line with
`matter=keep` was ignored. `load` refused the output of `list` if it held such a value.

**Cause.** An order without a field name took every value with slashes for a date. The gateway read only the header's first line.

## Options

| Option | Result |
|---|---|
| Refuse the rewrite in a field that a wall names | Rejected. It misses a wall that is created later, and the matter number is still lost. |
| Store `10/11/12` as it is, like `10.11.12` | Rejected. Loads that convert such dates today would silently stop doing so. |
| Refuse it unless the order names the field | Chosen. |

## Fix

An order without a field name refuses three short numbers with slashes, and names both ways out. It still converts `10/11/2012`, which may
be a matter number too, so a wall that excludes such a value also excludes each date to which an order can convert it. That covers values
that earlier releases have already rewritten. All lines of the header count, and a passage in the form of the API's output keeps its values.

**Cost.** A load of dates with two-digit years needs `FIELD=ORDER`.

**Test.** In `tests/api/test_dates.py`: `test_an_order_without_a_field_refuses_a_possible_matter_number`,
`test_every_line_of_the_date_order_header_counts`, `test_load_stores_the_output_of_list_unchanged` and
`test_a_rewritten_value_stays_behind_its_wall`.

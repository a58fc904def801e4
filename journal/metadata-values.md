# One meaning for a metadata value

## Problem

Equality compared text, ranges compared doubles, and the command line sent strings. So `--deny matter=7.0` hid nothing, integers
beyond 2^53 were rounded, NFC differed from NFD, and times without seconds matched no range.

## Design

Each value becomes a byte string, and each comparison an interval of such strings (`src/common/passages/attribute.cpp`). The index only compares
bytes. Attributes are derived from the stored JSON, so old data and old walls get the new meaning without a migration.

A text's attribute starts with its folded form and ends with its exact form. Equality is then one point, and a `deny` a prefix. The
alternatives, neither built, were a second, folded attribute for each value, which doubles the postings, and folding at query time, which
visits every distinct value of the field.

## Strings that resemble numbers

| Option | Result |
|---|---|
| Strings never equal numbers | Breaks the documented `7` = `"7"`, and every wall made on the command line. |
| Every numeric string is a number | One equivalence, but an `allow` for matter `"1234.10"` would show matter `"1234.1"`, and `"007"` would be 7. |
| A number equals each string that spells it in JSON, and two strings compare as text | Chosen. It is not transitive, so `collapse` unites a number only with its shortest spelling. |

`2024-03`, `2024-061` and `20240301` are treated with the same caution: dates in a range, and text in an equality. So are `2024/3/1` and
`2024.03.01`, which are also matter and version numbers. Dates with an English month name, and `2024年3月1日`, are dates in both.

## Exact numbers

Refusing what a double cannot hold would have refused `0.10000000000000001`, which programs write with `%.17g`. Boost.JSON has no
number of arbitrary precision, so the parser keeps such a literal in an object with a key that no document can contain.

## Merging conditions

Exclusions on one field are united. Two requirements cannot be intersected, because different elements of a list may satisfy them;
only one that another implies is dropped. That reduces 10,000 lower bounds to one, and at most 64 conditions may remain.

## Checks

499,160 comparisons agreed with Python's `Decimal`, `datetime` and `unicodedata`: random numbers, times in seven spellings, and the
normal forms and cases of every character below U+30000 that has any. Files with dates such as `01/03/2024` loaded silently and matched
no range. At first they stayed text, and `load` warned; `date-ranges.md` has what replaced that.

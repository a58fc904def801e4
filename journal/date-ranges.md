# No range skips a date

## Problem

`signed>=2020` counted 0, because 2020 was only a number. `1st March 2024` and `31.03.2024` were text, which no range matches. `load`
warned of some spellings in the first 100 lines of a file, and the HTTP API of none.

## Options

| Option | Result |
|---|---|
| Parse more spellings | Done, but no list is complete: `Q1 2024`, zone abbreviations and other calendars remain. |
| Refuse ambiguous dates in writes | Done, because the writer knows the order and a reader does not. It misses what is already stored, and a restore must bypass it. |
| Infer the order from a file's other dates | Rejected. The result would depend on how the data is split into files and requests. |
| Index both readings, and fail only if they disagree | Rejected. It covers one kind of unreadable value, and adds attributes. |
| Fail a range that meets a value it cannot compare | Done. It covers every spelling, and stored data without a migration. |

## Design

The first byte of a text's attribute tells whether the text resembles a date, has some digit, or has none. A range therefore finds its undecided
values with one more dictionary lookup per table, and no posting is added. Only if there are any does it evaluate the other conditions on
them. Those include the key's wall, so the error never names a hidden passage. A wall's own range skips undecided values for the same reason.

A four-digit bound is both a number and a year. The trap was 20240301, which is both a number and a date: `amount<5000` would have matched
that amount as a day before the year 5000. Such values have attribute types of their own. Under a year bound a JSON number is a number, and a
string fails the range where its two readings disagree.

`10.11.12` and `20-11-24` are also versions and bank codes, so a write without an order stores them, and only a range fails on them.

## An order for one field

`--date-order dmy` first rewrote those too, so the matter number `10.11.12` became `2012-11-10` and no longer matched its wall.

| Option | Result |
|---|---|
| Never rewrite such values | No way to load the German `31.03.24` as a date. |
| Guess from the field's name | Depends on the language, and a wrong guess is silent. |
| Require a field with every order | Safe, but makes the common `01/03/2024` in several fields tedious. |
| Rewrite them only under `FIELD=ORDER` | Chosen. `FIELD=keep` protects an identifier such as `10/11/12`, which is spelled only like a date. |

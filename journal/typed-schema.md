# A typed schema over a schema-independent index

## Problem

About 3,000 lines guessed whether a value is a date or an amount, and caused 46 bugs. `delete --filter 'signed>=2024'` deleted contracts of 2015
whose dates were Unix times. No rule can tell `991231` the date from `991231` the amount, so the user has to declare it.

## Where the type takes effect

None of the rejected options was built, so they have no numbers.

| Option | Why not, or why |
|---|---|
| Index each value under its field's type, and reindex at a declaration | Shards switch at different times, so a filter has no shard set that agrees until all have finished. A wall would change its meaning with the index. Scrub, repair and restore all compare rows with their attributes, and would need the schema of each snapshot. |
| Convert values as they are written | A declaration would rewrite stored data, and a get would not return what was put. |
| Read the dictionary's distinct values at query time | A range over `dmy` dates would decode every distinct value of every table, and could use no bin. |
| **Index every reading, and bind the filter to a type** | Chosen. A declaration changes no row. A filter's text carries its types, so log entries and walls are deterministic without a schema history, and one answer cannot mix schemas. |

The price: an ambiguous value has up to four attributes, and a pattern can only select one of three orders. Digits without separators count as
dates only with a year from 1800 to 2199, which keeps the extra attributes to a few percent of random numbers.

## How a gateway learns of a declaration

A lease would put a clock into safety. A read of the schema before each search adds a round trip and makes one shard necessary for partial
answers. Searches therefore carry the version, which a node compares with the shard state that it reads anyway. Counts and changes need all
shards, so they read first; a rejection halfway through a delete could otherwise mix two schemas.

## Decisions on values

- A stored month or year that a bound divides is an error. Overlap would let `expires<2024-06-01` delete a contract that expires in "2024",
  and containment would skip it silently.
- A first version made all spellings of a date equal in undeclared fields. The old tests showed that this merges the matter numbers `2024.3.1`
  and `2024.03.01`, so such an operand equals only itself, and other spellings of its day are undecided.
- `lt 112024` over the JSON number `102025` cannot be refused without refusing amounts. It is right once the field is declared.
- A list line and an export with a `version` column had the same four members. Listed passages now carry `shard`, which tells them apart.

## Measurements

All ran on four cores of a busy machine, so they show only large differences.

`filter_benchmark` on 1 million rows, built with Clang at `-O2`, three alternating runs each, before and after this change:

| | Before | After |
|---|---|---|
| Extracting the attributes | 6.3 to 6.7 s | 6.4 to 7.0 s |
| Equality | 150 to 157 µs | 126 to 139 µs |
| Conjunction | 168 to 175 µs | 166 to 178 µs |
| Range | 98 to 108 µs | 96 to 103 µs |
| Wall | 441 to 472 µs | 401 to 436 µs |

The first version extracted attributes 55% more slowly, because it searched a string of currency codes for every value such as `client-7`. A hash
set removed that.

A release build with three nodes of one thread, from one run:

| | 4 shards, 400,000 passages | 400 shards, 40,000 passages |
|---|---|---|
| Declaring a date or a number | 0.67 s | 0.23 s |
| Declaring a keyword, which checks nothing | 37 ms | 0.19 s |
| Median search with a range over ISO dates, undeclared | 2.0 to 2.3 ms | 4.0 to 4.2 ms |
| The same over `01/03/2024`, declared | 2.0 to 2.1 ms | 3.9 ms |
| Refusing an unknown field in a count | 5.5 ms | 47 ms |

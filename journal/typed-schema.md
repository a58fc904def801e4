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

# Two requests whose time grew with unrelated passages

Both were found by a tester (a model) with a script for each. The times are the node's processor time, the median of 30 or 41 requests, in one run each on a busy Xeon
virtual machine. "Before" is the optimized build, and "after" a development build whose index is optimized, but not its request handling.

## A list or count verified all metadata

A list or count hashed every attribute table, so that a flipped bit cannot change its result. With 200,000 unrelated passages that have 80 readers each, a list of
one contract took 15.6 ms instead of 0.4, and a count 15.1 instead of 0.2.

| Option | Verdict |
|---|---|
| Trust a verification for some seconds | Gives up the promise that the hash exists for. |
| A checksum for each field | The ordinals of all fields share one array, which a conjunction reads. It still needs the cases below. |
| Checksums of 4 KiB chunks of the dictionary and the postings | Chosen. They take 0.2% of those arrays. |

A table in which a positive condition has no attribute is decided by that field's dictionary. A single positive condition also reads its postings. In every other
case the whole table is verified, as before. The list now takes 0.5 ms and the count 0.3, with and without the unrelated passages.

A conjunction or a wall still verifies each whole table that has a match, and a purely negated filter all tables. Chunk checksums of the ordinals, verified for the runs of
the rarest condition, would end the first. Groups and text conditions verify everything too.

## Collapsing by a field with fewer than k values

Such a search had to prove that no further value exists, so it took 4,256 offers and then computed the group of every row: 39 ms for 600,000 passages and two
values, against 1.8 ms for one search for each value.

The dictionary cannot give the groups, because a row's group is the set of its values, and rows without the field are groups too. Computing them for every field when a table is
built would tax each write. So the first sweep leaves each table's groups in the table, if there are at most 128. A later search tests at 32, 64, 128 offers and so on whether it has been
offered all of them, and then has its bound. It takes 2.7 ms, against 3.5 for the separate searches in the same run.

The first such search after a table is built still sweeps all tables. So does one whose filter or wall excludes a value, or whose field some rows lack. The next step is to sweep only the
tables that have an unknown group.

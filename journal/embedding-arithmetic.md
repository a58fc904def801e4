# Integer rows, linear checksums and a stored Unicode table

**Problem.** One gateway core must witness 75,000 passages a second, including JSON parsing, and re-embed
ten winners per query. Codes must be identical on every processor, and a second implementation must be able
to reproduce them from the documentation.

## Decisions

- **Integer rows and projection.** A float32 table would be 32 MiB and would force one summation order on
  every kernel. With int8 rows, 10-bit weights and an int8 projection, all sums stay below 2^53, so float64
  is exact in any order. Only the norm needs a fixed order.
- **One linear checksum instead of a hash per row.** Hashing each row read would cost about as much as adding
  it. A dot product with random 64-bit multipliers is linear, so the witness adds one stored checksum per
  row and compares once, after the projection. This also verifies the weights, the projection and the
  arithmetic.
- **A Unicode table in the bundle instead of calls to utf8proc.** Debian 12 has Unicode 15 in utf8proc and
  14 in Python, so a library call would make codes depend on the machine. Dropping reorderable marks makes
  normalization a function of single code points, so one curly quote does not send a whole passage down a
  slow path. The cost: words that differ only in such marks, like か and が, share a token.

## Speed

`embedding_benchmark`, witness path, AVX-512, batches of 256, 80,157 shuffled real passages of 699 bytes on
average. Microseconds per passage in alternating runs, on a machine whose other cores were saturated, so
only large differences mean anything.

| Change | Runs |
|---|---|
| First version, `-O3` | 7.6, 9.9, 9.9 |
| Row sum vectorized (GCC's unroll-and-jam had made it scalar) | 2.5, 4.7, 4.8 |
| Rows in huge pages | 2.6, 4.0, 4.6; later 2.1, 2.1, 3.5, 3.6, 3.7 |
| Tokenizing the next text while rows are prefetched | 2.0, 2.1, 3.6, 3.6, 3.7 |

The last change gained nothing and was dropped. Its first version was slower, because GCC deletes a call to
a function that only prefetches.

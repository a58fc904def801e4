# Embedding speed with a vocabulary

**Problem.** A gateway embeds every hit again, so each microsecond per passage costs 7% of a core at 6,000 searches/s. The first
version of format 2 took 10 to 12 µs, against a limit of 5. Format 1 took 2.5 to 3.7 µs on the same machine.

**Roofline, estimated.** A passage has about 115 tokens, 55 candidate pairs and 105 distinct rows. Summing the rows takes 650
cycles of vector work and the projection 512, or 0.35 µs together. Cachegrind counts about 180 misses of a 1 MiB cache per
passage, which one core fetches in roughly 1 µs. We are at about four times that.

## Steps

Cumulative, with equal codes. Means of three alternating runs over 80,157 shuffled passages in batches of 10, on a shared AMD
EPYC (Zen 5) virtual machine, whose speed changed by half within seconds.

| Step | µs per passage |
|---|---|
| Scalar tokenizer, perfect hash table of 2 MiB, lookups inside the pair loop | 10.4, 10.7, 12.0 |
| Lookups in a loop of their own | 8.4, 8.6, 10.2 |
| Keys mixed in vector registers, prefetched slots, a table of 1 MiB, a row sum without shuffles | 6.5, 6.9, 8.6 |
| All per-word work and the word boundaries in vector registers, leaner pair loops | 5.2, 5.6, 7.1 |
| The stages of two texts interleaved, so that each hides the other's cache misses | 3.8, 4.2, 4.6 |

Smaller steps were below that noise. They were compared by processor time, with all versions sharing one busy core:

| Step | Change |
|---|---|
| Fused multiply-add, and uncertain codes recomputed from the sum instead of the text | -6% |
| Rows prefetched in two steps, whole huge pages, eight texts per projection | -5% |
| Token classification and pairs in AVX-512, with gather and compress | 0%; in `experiments/embedding` |
| No prefetch of the occurrence counters | +4%; rejected |

The profile is now flat: a third is the row sum and projection, a third lookups, pairs and counting, and a third tokenizing.
A large further gain needs fewer rows or lookups per passage, which would change the model. Format 1 runs through the same
stages, and pays for them: a median of 3.3 µs against 2.6 µs with 41f7d39, in nine alternating runs.

## The witness path and AVX2

They still took 5.3 and 6.4 µs. Embedding 40 passages in a loop was only 5% to 13% faster than 30,000, so most of the time went to
instructions: 49,000 a passage with AVX2, of which the float32 projection and the row sum had 9,000 each. Each step's own change
in percent, with all versions sharing one busy core. Differences below 2 are noise.

| Step | AVX2, fast | AVX2, witness | AVX-512, fast | AVX-512, witness |
|---|---|---|---|---|
| The sum split into 16-bit halves and projected exactly; two rows per multiplication | -9 | -12 | -3 | -2 |
| Row prefetches spread over the next text's tokenizer stages | -3 | -7 | -1 | -9 |
| Leaner loops for pairs and counts | -2 | 0 | -4 | -1 |
| Normalization at full register width; key mixing in a loop of its own | -5 | -6 | 0 | +1 |
| Short keys by overlapping reads, and long ones by scalar XXH3 over a list of long words | -3 | -4 | -4 | -3 |
| Slots read without a prefetch; rejected | +16 | +13 | +16 | +14 |
| Rows not prefetched a second time; rejected | +12 | +18 | +9 | +11 |

The matrix shrank from 128 KiB in float64 to 32 KiB, and all paths share it, so float32 now only normalizes. Medians of three
alternating runs in batches of 256 went from 5.4 to 4.2, 6.0 to 4.2, 4.0 to 3.1 and 4.2 to 3.5 µs, in the order of the columns.
SSE2 went from 8.5 to 5.8, and still misses the limit. Format 1 stayed at 2.6 on the fast path, and fell from 2.7 to 2.6 as a witness.

## Format 3: tokens by column, and no sorts

Embedding the hits was 41% to 62% of a gateway's time, and a query of 12 kB took 150 µs, about half of it to list and sort all its terms.
The aim was half the time per passage. **That was missed:** the gain is 10% to 15% for passages, and a half for long queries.

Each cell is a step's own change in percent, as the mean of three runs of `embedding_benchmark` in which all versions shared one core of an
eight-core Zen 5 virtual machine. Runs in succession were useless, since equal ones differed by half. Differences below 2 are noise.

| Step | Hits | Hits, AVX2 | Witness | Query of 12 kB |
|---|---|---|---|---|
| Tokens stored by column, classified and paired a register at a time; query terms selected by a threshold; two loops for counting | -7 | -3 | -5 | -52 |
| Four rows per byte multiplication; axes in blocks of 16; fewer constants in each tokenizer loop | -2 | -3 | -3 | 0 |
| A sorting network for a passage's terms, instead of a quadratic sort by rank; AVX2 factors split once | -1 | -1 | -4 | -1 |
| Counts advanced through a table; a query's pairs matched a register at a time | -2 | -1 | -1 | -1 |
| A query's weights read without a branch | | | | -5 |
| Rows not prefetched a second time, on a busy machine; rejected | +5 | +4 | | |
| `-fira-loop-pressure`, against constants that GCC 12 broadcasts again in each iteration; rejected | 0 | +2 | -1 | |
| µs before, in the three runs | 6.1, 6.9, 7.5 | 8.7, 9.8, 10.4 | 7.7, 8.1, 8.9 | 146, 151, 159 |
| µs after | 5.4, 6.1, 6.8 | 7.1, 9.1, 9.5 | 6.9, 6.9, 7.6 | 67, 61, 79 |

Vectors, distances and fitted bundles are equal to the bit on 80,157 passages, for fitted and unfitted models.

I expected far more from the first step. But a passage takes about 30 loops, none of which has more than 6% of the time, and 33 passages in
a loop were only a fifth faster than 80,157. The multiplications alone need about 1,000 cycles, under a tenth of the total. The rest is scalar work
for each token and row: two table lookups, a counter, a weight and their prefetches. A large gain still needs a model with fewer of those.

## What went wrong

- GCC 12 scalarizes vector comparisons in a function that is inlined into another target. Conditions are sign bits instead.
- It also deleted a function that only called `__builtin_prefetch`, which cost 2 µs. The prefetches are inline assembly.

## The fit

On 8 cores, counting the bigrams of 96 MiB of random Han characters took 64 of 116 s on one thread, and the fit 2.9 GB. With the keys
partitioned over threads, the whole fit takes 64 s.

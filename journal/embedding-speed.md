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

## What went wrong

- GCC 12 scalarizes vector comparisons in a function that is inlined into another target. Conditions are sign bits instead.
- It also deleted a function that only called `__builtin_prefetch`, which cost 2 µs. The prefetches are inline assembly.

## The fit

On 8 cores, counting the bigrams of 96 MiB of random Han characters took 64 of 116 s on one thread, and the fit 2.9 GB. With the keys
partitioned over threads, the whole fit takes 64 s.

# The cells and terms of model format 3

**Problem.** The scan of 128-byte codes saturated the full-size cluster at 800 searches/s, with kernels near their limit. Its bounds are loose,
because a sketch leaves out a residual that might point at the query. Format 3 removes that residual from the space: a passage is a cell, a few
coordinates and a set of exact terms. This entry chooses them. The new space was not allowed to rank worse than format 2.

## Method

The options were compared in a NumPy model of the score, in floating point, on the codes and tokens of one format 2 model that was fitted on all
documents. Cells were fitted on the other half of the documents. "English" is the mean nDCG@10 of the nine English rows of `evaluate.py`, with all
their queries. The other columns after STARD give the share of the top 10 that contain the query. "Negation" is 73 queries such as "may assign"
and "may not assign". Each row is one run, and differences below about 0.005 in the English mean are noise. About 110 settings were tried on these
sets, so the chosen one is somewhat fitted to them.

## Cells

With stems, words and format 2's unordered pairs as terms, 12 query terms, a weight of 0.6, and format 2's projection:

| Dense part | Cosine with the code | English | STARD | Phrases | Names |
|---|---|---|---|---|---|
| Format 2, without terms | 1 | .488 | .436 | .825 | .807 |
| All 128 dimensions | 1 | .531 | .491 | .942 | .963 |
| 16 axes | .909 | .532 | .424 | .937 | .953 |
| 24 axes | .933 | .529 | .448 | .937 | .956 |
| 32 axes | .949 | .531 | .460 | .935 | .961 |
| 16 axes, the best fitting of the 3 nearest cells | .916 | .533 | .438 | .940 | .960 |
| 24 axes, the best of 3 | .939 | .530 | .457 | .943 | .960 |
| 24 axes, the best of all 256 | .942 | .529 | .457 | .945 | .959 |
| 24 axes, a neighbor prior of 256 codes instead of 64 | .930 | .531 | .446 | .942 | .957 |
| 24 axes, a global prior of 32 codes instead of 1 | .933 | .529 | .444 | .942 | .958 |
| 24 axes, divided by the square root of their length | | .535 | .441 | .940 | .960 |

English does not notice the number of axes. STARD does, because few of a Chinese question's terms occur in its answer. Choosing among three cells
gains 0.01 there, and would read three times the axes for every embedding, so the nearest center stays. Partial normalization moves 0.007 from
STARD to English.

### The variance exponent

Format 2 scales each principal axis by its variance to the power 0.54, [to help its sketches](variance-exponent.md). Cells do not need that. Here
the exponent was changed by rescaling the codes, with the final terms and 16 of them in a query:

| Exponent | Cosine with the code | English | STARD | Phrases | Full names |
|---|---|---|---|---|---|
| 0.44 | .915 | .542 | .467 | .960 | .929 |
| 0.29 | .887 | .554 | .466 | .958 | .906 |
| 0.14 | .862 | .552 | .460 | .955 | .878 |
| 0 | .846 | .542 | .451 | .955 | .857 |

With the first table's terms, 0.64, 0.54, 0.44 and **0.34** gave .518, .529, .544 and .556. This was the largest gain after the terms themselves.
With 24 axes, the product reaches .540 at 0.34, less than the rescaled codes promised. We did not find out why.

## Terms

| Terms, with format 2's projection | A passage has | English | Phrases | Names | Negation |
|---|---|---|---|---|---|
| Stems of six letters | 51 | .530 | .873 | .935 | .170 |
| Stems, unordered pairs (the prototype) | 89 | .528 | .910 | .946 | .318 |
| The same, and words at a quarter of the weight | 116 | .529 | .937 | .956 | .327 |
| The same, but only a stem's rarer words | 97 | .530 | .917 | .955 | .327 |
| Words, unordered pairs | 90 | .521 | .945 | .960 | .333 |
| Words without a plural s, unordered pairs | 90 | .525 | .912 | .957 | .332 |
| Words without English suffixes, unordered pairs | 89 | .527 | .912 | .956 | .319 |
| Stems of eight letters, unordered pairs | 89 | .527 | .910 | .951 | .327 |
| Stems, format 2's pairs in their order | 89 | .527 | .918 | .946 | .333 |
| Stems, all unordered pairs, known or not | 100 | .528 | .910 | .950 | .318 |
| Stems, unordered pairs, stop words | 101 | .528 | .910 | .946 | .375 |
| Stems, unordered pairs, "not" or "no" with the next word | 89 | .528 | .910 | .946 | .436 |
| Stems, unordered pairs, any stop word with the next word | 111 | .527 | .928 | .951 | .625 |
| Stems, all adjacent tokens in their order | 123 | .529 | .937 | .954 | .732 |

Ordering format 2's pairs does almost nothing for negation, which was a wrong guess: those pairs skip "may" and "not" as stop words. What helps is
to keep such words in the pairs, and to skip only the commonest ones.

| Terms, with exponent 0.29 and 16 query terms | A passage has | English | Phrases | Names | Negation |
|---|---|---|---|---|---|
| Words | 54 | .554 | .908 | .946 | .199 |
| Words, unordered pairs | 91 | .553 | .942 | .958 | .323 |
| Words, ordered pairs that skip stop words of over 30% of the passages | 94 | .553 | .952 | .959 | .479 |
| **Words, ordered pairs that skip those of over 45%** | 97 | .554 | .958 | .959 | .638 |
| The same, without pairs of over 3% of the passages | 92 | .553 | .958 | .959 | .626 |
| The same, with pairs of at least 30 passages instead of 10 | 90 | .553 | .955 | .950 | .593 |
| The same, with pairs at 0.15 of a word's weight instead of 0.25 | 97 | .553 | .953 | .954 | .551 |
| Stems and words, the same ordered pairs | 122 | .558 | .952 | .954 | .632 |

Stems add at most 0.008 to English, for a quarter more postings and twice the query terms. The code already knows that "terminate" is like
"termination". Whole words also outrank a shared prefix by construction, and a known word's key follows from its row, so a passage needs no table
of terms. Unknown words keep a stem term, because their rows in the code are random. Terms for the parts of known compounds changed nothing here,
and let `contains` use the postings.

## Weights

| With the first table's 24 axes | English | STARD | Phrases | Names |
|---|---|---|---|---|
| A weight sum of 0.4, 0.6, 0.9, 1.3 | .528, .529, .532, .525 | .434, .448, .459, .464 | .923, .937, .942, .945 | .938, .956, .966, .971 |
| 8, 12, 16, 24 query terms | .529, .529, .529, .531 | .413, .448, .462, .475 | .937 | .956 |
| The inverse frequency to the power 0.5, **1**, 1.5 | .532, .529, .524 | .449, .448, .447 | .933, .937, .940 | .953, .956, .958 |
| No terms of over 10%, 20% of the passages | .526, .529 | .448 | .932, .937 | .956 |

With the final terms, sums of 0.45, 0.6 and 0.8 gave .552, .554 and .554 in English, and .560, .638 and .725 on negation. The default is **0.7**.
The unfitted model's cells are random and keep about half of a code, so its terms get the largest sum that the format allows, 2.0. That value and
the weights of unknown words were not tuned.

## Spending ranking on speed

The first default, 24 axes and 16 query terms, missed the capacity target several times over. The target's rule was then the fastest setting that
keeps the floors: .491 in English, format 2's STARD, .87 on phrases and .90 on names.

Times are microseconds per search in `search_benchmark`: 5 million passages, mixed queries with k = 10 and no filter, one thread of an AMD Zen 5
virtual machine, one run. The first row gave 247 and 622 when it was repeated at the end. All rows have 16 axes.

| Query terms | Given the best distance | Without a limit | English | Phrases |
|---|---|---|---|---|
| 16 | 243 | 601 | .550 | .963 |
| 8 | 184 | 483 | | |
| 4 | 143 | 346 | | |
| 16, only those of under 10% of the passages | 223 | 514 | | |
| 16, only those of under 3% | 191 | 472 | .545 | .927 |
| 16, only those of under 1% | 155 | 388 | .526 | .903 |
| The same, with the others' weights given to them | 128 | 377 | | |
| 16, with a weight sum of 0.4 or 1.4 | 216, 277 | 561, 703 | | |
| None, except in queries of one word | 126 | 354 | | |

| Axes and query terms | English | STARD | Phrases | Names | Negation |
|---|---|---|---|---|---|
| 16 axes, 16 terms | .550 | .450 | .963 | .963 | .674 |
| 12 axes, 8 terms | .543 | .358 | .963 | .960 | .675 |
| 8 axes, 8 terms | .537 | .299 | .965 | .958 | .675 |
| 6 axes, 8 terms | .533 | .279 | .970 | .956 | .681 |
| 4 axes, 8 terms | .522 | .237 | .965 | .954 | .664 |
| 8 axes, 4 terms | .523 | .211 | .962 | .958 | .675 |
| 8 axes, 8 terms of under 1% | .511 | .299 | .890 | .943 | .533 |
| 8 axes, 8 terms, none lighter than half the heaviest | .529 | .299 | .890 | .927 | .314 |

Few terms are as fast as rare terms, and rank better, above all on phrases of common words. They also leave every word in the postings, which
one-word queries and `contains` need. Only Chinese suffers from fewer axes or terms, so it keeps 16 of each. **The default is 8 axes and 5 terms**,
which a phrase of three words needs with its pairs. Four axes or four terms would also pass these floors, but leave little slack for other queries.

| With 5 query terms, and a later index | Given the best distance | Without a limit |
|---|---|---|
| **8 axes**, two runs | 62, 63 | 226, 203 |
| 12 axes | 103 | 301 |
| 16 axes | 144 | 437 |
| 24 axes | 308 | 781 |
| 8 axes, and a variance exponent of 0.15 | 56 | 206 |

We had expected a lower exponent to prune worse, as it does in format 2, but it prunes better. It stays at 0.34: the gain is at most a tenth, and a
model fitted on CUAD alone then scores .311 on STARD, just below format 2.

## The result, in the product

By `evaluate_held_out.py`, with seed 0 unless stated:

| Model | English | STARD | Phrases | Names | Negation |
|---|---|---|---|---|---|
| Format 2 | .488 | .436 | .822 | .805 | .149 |
| 24 axes, 16 terms | .540 | .483 | .962 | .966 | .696 |
| 16 axes, 16 terms | .537 | .467 | .963 | .964 | .689 |
| The same with seed 1, where format 2 has .494 and .419 | .550 | .457 | .962 | .965 | .638 |
| **8 axes, 5 terms** | .523 | .467 | .965 | .958 | .685 |

| Among 5 million passages | Format 2 | 24 axes, 16 terms | **8 axes, 5 terms** |
|---|---|---|---|
| Hits with the party name, the legal phrase | .721, .792 | .827, .958 | .816, .948 |
| First for 3, 6 of 12 invented words | 93%, 100% | 100%, 100% | 100%, 100% |
| First for a quarter, half of a Chinese passage | 86%, 100% | 98%, 100% | 98%, 100% |
| One of 100 ACORD clauses is first for 8 of its words, a quarter, all of it | 9%, 53%, 100% | | 20%, 52%, 94% |
| The same, in the top 10 | 21%, 78%, 100% | | 43%, 84%, 100% |

With models fitted on CUAD alone, English and STARD are .421 and .312 for format 2, .492 and .337 with 24 axes and 16 terms, and .460 and .317 for
the default. Unfitted, they are .185 and .313 for format 2, and .384 and .379 for format 3.

## Embedding speed

Format 3 takes 1.3 to 1.5 times as long as format 2 with AVX-512 or AVX2 ([the manual](../docs/internals/model-specification.md#execution-paths) has the times). The
machine was too noisy to time single changes, so these are shares of profiles, taken on two machines.

- The first product with the centers and axes widened their bytes to 16 bits, and took 14%. Byte products with VNNI take 7%.
- A passage's 97 keys are sorted by counting the smaller ones in vector registers, which has no branch to mispredict. That takes 4% to 6%.
- Listing the pairs and looking them up takes 10%, and the Exp-Golomb codes 4% to 5%.
- A gateway needs only each hit's distance. Keeping only the query's terms, also before the pair dictionary, took a hit from 7.6 to 6.9 µs, against
  format 2's 4.9 (medians of seven). The compiler had vectorized the query's projection badly: it took 19% of that path, and takes 9%.

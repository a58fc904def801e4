# The model of format 2

**Problem.** Exact answers were often useless. "termination for convenience" found "headings are for convenience only", and
the 7-character cut made employer equal employee. The mean nDCG@10 of [format 1](embedding-model-format-1.md) over ACORD, CUAD
and MAUD was 0.41, against 0.42 for BM25. A prototype in Python showed that contrastive training and word pairs reach 0.54.

## Design

- **Vocabulary.** The bundle stores 64-bit keys, not words; the anchors spell every row. A term whose spelling does not read
  its own row is dropped, so coverage holds by construction. Rows stay below 2^17, which keeps all sums below 2^53.
- **Components.** A row is a sum of trained vectors: its own, its stem's, its singular's, and for a compound those of its parts.
  Only sums are stored. So "non-compete", "noncompete" and "non-com- pete" read one row, which is near "non compete".
- **Pairs** are of stems, so "terminate for convenience" reads the row of "termination for convenience".
- **Unknown words** read two of 16,384 hashed rows, one by word and one by stem, instead of one of 65,536. That saves 6 MB.
- **Tokenizer rules** were chosen from the hyphens, initials, dates and non-ASCII characters that are frequent in the data.

## Method

About 90 settings were tried on the sets that we report, mostly with one seed. Seeds move ACORD and CUAD by up to 0.02.
To limit overfitting, "Mean" below is over seven tasks: ACORD with its three query lengths, MAUD, and CUAD with descriptions,
with category names only, and within one contract. "Names" is a noisy list of 101 company names (BM25: 0.83). No set was held
out. Scores are in thousandths.

## One change at a time

From the prototype's constants, with one SVD iteration and a variance exponent of 0.25:

| Change | Mean | ACORD | CUAD | MAUD | STARD | Names |
|---|---|---|---|---|---|---|
| None | 581 | 642 | 448 | 540 | 413 | 761 |
| 7 SVD iterations, two seeds | 584, 590 | 644, 637 | 444, 457 | 542, 531 | 399, 403 | 756, 770 |
| Those, with stems of 5 and 7 instead of 6 | 583, 583 | 638, 631 | 441, 453 | 546, 535 | 415, 408 | 747, 759 |
| Those, with 65,000 terms instead of 115,000 | 584 | 636 | 444 | 543 | 407 | 735 |
| Spans of up to 8 and 32 instead of 16 | 578, 581 | 647, 637 | 447, 436 | 488, 566 | 396, 431 | 755, 765 |
| Heading probability 0.8 instead of 0.5 | 585 | 642 | 456 | 563 | 418 | 764 |
| Passage dropout 0.1 and 0.5 instead of 0.3 | 582, 575 | 644, 629 | 432, 447 | 544, 516 | 414, 402 | 770, 748 |
| Query removal 0.6 instead of 0.8 | 585 | 641 | 443 | 540 | 414 | 767 |
| Inverse frequency to the power 1.3 | 580 | 633 | 447 | 540 | 417 | 784 |
| Learning rate 0.18 instead of 0.3 | 577 | 640 | 427 | 535 | 400 | 741 |
| Temperature 0.14 instead of 0.1 | 575 | 630 | 429 | 544 | 366 | 726 |
| Batches of 512 instead of 1,024 | 571 | 618 | 437 | 509 | 381 | 709 |
| Pairs from 25 passages instead of 10 | 572 | 622 | 475 | 524 | 416 | 743 |

No gain: rarer or more noise words, flatter frequency weights, lighter pairs, more pair dropout. Up to 2,500 steps gained 0.01
to 0.02 on names and nothing on the mean. We moved part of the way in each direction that helped MAUD, STARD or names: spans
of 24, headings 0.6, dropout 0.2, removal 0.6, power 1.2. That pays for a [larger exponent](variance-exponent.md).

Adding the singular's component to a plural raised the mean from 564 to 574. "employer" then prefers "employers" to
"employees" in 71% of such cases instead of 57%. The unfitted model cannot tell these two apart.

## Small corpora

Each corpus is fitted alone: ACORD (3,931 passages), 40 CUAD contracts (4,236), 10 MAUD contracts (4,788), STARD (1,445).

| Model | Mean | ACORD | CUAD | MAUD | STARD |
|---|---|---|---|---|---|
| BM25 | 457 | 516 | 399 | 252 | 548 |
| Format 1 | 476 | 596 | 325 | 292 | 450 |
| Format 2, untrained, exponent 0.25 | 472 | 639 | 270 | 282 | 419 |
| Spans of 32, headings 0.7, rate 0.3, one SVD iteration | 506 | 580 | 317 | 501 | 509 |
| That with four iterations | 519 | 591 | 325 | 513 | 527 |
| Final sampling, rates of 0.2, 0.12 and 0.07 | 532, 540, 535 | 606, 637, 658 | 362, 354, 346 | 517, 508, 471 | 526, 501, 478 |
| Final, two seeds | 541, 544 | 655, 648 | 343, 379 | 505, 492 | 483, 479 |

The settings that were best on all data lost to format 1 on ACORD alone. So the learning rate now falls with the number of
steps that the corpus allows, to about 0.13 at 4,000 passages, and the SVD keeps five iterations, which large corpora do not need.

## Text that the fit has not seen

| Fitted on | Mean | ACORD | CUAD | MAUD | Names |
|---|---|---|---|---|---|
| BM25 | 487 | 516 | 503 | 254 | 833 |
| The three small English corpora, so nine in ten contracts are unseen | 578 | 666 | 469 | 473 | 532 |
| MAUD only | 432 | 408 | 308 | 512 | 515 |

The model carries over to new contracts of a known kind, but not to another kind, and it finds unseen names less often.

With an exponent of 0.45, a unit test on unseen Chinese failed: the projection had left the hashed rows few effective
dimensions. They are now multiplied by its inverse. Fitted on CUAD, that raised STARD from 283 to 313, and a norm of 0.7
instead of 0.5 to 320. ACORD fell from 571 to 550 at every norm, which we did not explain.

In the unfitted model, "non-exclusive" preferred "nonexclusive" to "exclusive" in 59% of 96 such cases. Counting a compound's
own row twice gives 99%.

## The party name benchmark

Its first version took capitalized words before "Inc" or "LLC", and scored 0.73 (BM25: 0.79, format 1: 0.27). Many misses were
no parties: "Insurance Company", "Enterprises", "Financial Group". After seeing that, we kept only names that occur in at most
three contracts, which gives 0.82 (BM25: 0.94, format 1: 0.29). Names that consist of common words remain the weak case.

## The final fit

1. It chooses up to 114,687 words, stems and word pairs by frequency, and initializes their rows by a truncated SVD.
2. It trains the rows so that a heading or a span of a passage is nearer to that passage than to others, including its
   neighbors in the input. So keep the passages of a document together.
3. It rotates to principal axes and scales each by about its standard deviation, which trades some ranking quality for
   [faster pruning](variance-exponent.md).

[The manual](../docs/embedding.md#ranking-quality) has the method of this comparison with a narrower fit and with format 1.

| Set | Queries | BM25 | Fitted | Re-ranked | Fitted on CUAD only | Unfitted | Format 1, fitted |
|---|---|---|---|---|---|---|---|
| ACORD | 57 | 0.516 | 0.631 | 0.685 | 0.553 | 0.202 | 0.546 |
| CUAD | 37 | 0.503 | 0.439 | 0.501 | 0.452 | 0.176 | 0.400 |
| CUAD, reworded | 37 | 0.460 | 0.456 | 0.509 | 0.399 | 0.133 | 0.375 |
| MAUD | 1,178 | 0.254 | 0.546 | 0.534 | 0.277 | 0.133 | 0.278 |
| MAUD, reworded | 1,178 | 0.432 | 0.456 | 0.504 | 0.275 | 0.130 | 0.471 |
| STARD (Chinese) | 1,080 | 0.548 | 0.436 | 0.515 | 0.312 | 0.313 | 0.085 |
| Legal phrases | 60 | 0.847 | 0.822 | 0.922 | 0.795 | 0.670 | 0.600 |
| Party names | 104 | 0.942 | 0.805 | 0.901 | 0.786 | 0.514 | 0.290 |
| Party names, full | 49 | 0.867 | 0.682 | 0.829 | 0.614 | 0.471 | 0.339 |

Unseen words are still matched literally: three invented words
rank their passage first 99% of the time (`bench/quality/find_by_excerpt.py`).

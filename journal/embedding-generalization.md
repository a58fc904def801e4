# Whether the model generalizes

**Problem.** The constants of [format 2](embedding-model.md) were chosen on the sets that we report, mostly with one seed, and the
list of party names had been narrowed after a first look. The targets are a mean nDCG@10 of 0.52 over ACORD, CUAD and MAUD, 0.39
on STARD, 10% above BM25 on other sets, and 65% and 75% of verbatim hits for phrases and party names.

## Method

- **Reworded:** one new, model-written query for each of CUAD's 37 categories and MAUD's 19 questions, with the published labels.
  They were written before any was run. ACORD's longer wordings and CUAD's category names are not new: they were in the tuned mean.
- **Other lists,** with rules fixed before any was run: the 100 most frequent defined terms and word trigrams, the short names that
  contracts give their parties, full names with their suffix, and the unfiltered list of capitalized words before "Inc" or "LLC".

Means of seeds 0 to 3 and their range, in thousandths, fitted on all passages:

| Set | BM25 | Earlier fit | Final fit |
|---|---|---|---|
| Mean of ACORD, CUAD and MAUD | 424 | 527 (504 to 542) | 532 (523 to 539) |
| STARD | 548 | 403 (395 to 411) | 426 (416 to 436) |
| ACORD, medium and long wordings | 540, 596 | 616, 646 | 615, 653 |
| CUAD, category names | 428 | 497 (485 to 523) | 496 (472 to 521) |
| CUAD, reworded | 460 | 446 (438 to 464) | 455 (449 to 466) |
| MAUD, reworded | 432 | 496 (470 to 530) | 499 (456 to 528) |
| Phrases, defined terms, trigrams | 847, 901, 705 | 828, 912, 748 | 827, 909, 743 |
| Party names, and their short names | 942, 983 | 820, 907 | 806, 885 |
| Party names, unfiltered | 854 | 772 (768 to 773) | 764 (757 to 769) |
| Party names, full | 867 | 724 (714 to 739) | 698 (682 to 720) |

So the earlier fit missed 0.52 with one seed of four. The lead over BM25 depends on the wording: 25% on the published queries, and
7% on the reworded ones. Most of it comes from MAUD, whose questions name clauses by words that the clauses do not use. Full party
names miss 75%.

For 30 more queries about common clauses, the top 10 of BM25 and of the new fit (at an exponent of 0.5) over CUAD and MAUD
were pooled, and model-labelled from excerpts without knowing their source (`experiments/embedding/model_labelled_queries.tsv`).
The result is a tie: nDCG@10 of 0.809 against 0.806. The model found nothing for "loser pays the winner's legal fees",
and won on "buyer can reject non-conforming goods".

## Changes to the fit

One run each. "Mean" is over ACORD's three wordings, CUAD's two and MAUD, with a standard deviation of about 10 between seeds.
"Names" is over the four lists. "Variance" is the percentage in the first 16 dimensions, on which the scan's speed depends.
The reworded scores were visible during this search, but did not decide it.

| Change | Mean | STARD | Names | Variance |
|---|---|---|---|---|
| None, four seeds | 557 | 403 | 806 | 56 |
| Negatives in groups of 4, 16 and 64 nearby passages | 573, 570, 567 | 428, 430, 439 | 801, 790, 792 | 56 |
| **Groups of 16 without replacement, four seeds** | 563 | 440 | 803 | 56 |
| That with a cosine margin of 0.15 and a variance exponent of 0.6, four seeds | 559 | 443 | 800 | 57 |
| Those groups, and the average of two training runs | 562 | 433 | 786 | 57 |
| The margin alone | 568 | 422 | 816 | 52 |
| Less weight for hard examples | 570 | 415 | 817 | 51 |
| Temperature 0.08 | 552 | 422 | 827 | 55 |
| Weight decay | 546 | 413 | 843 | 50 |
| The next passage as the positive, 15% of the time | 548 | 391 | 790 | 62 |
| Groups of 4, without negatives that resemble the positive | 568 | 209 | 789 | 52 |

Within the noise: random words of the passage added to the query, steeper frequency weights, more noise words, a larger Adagrad
epsilon, and no headings from tables of contents. Soft labels from passage similarity collapsed the model.

## Decision

Neighbors as negatives. The gain on English is within the noise, and smaller than the first three runs suggested. The gain on STARD
is clear, although its order by statute may favor this sampling. The margin and the weighting only move along the
[variance curve](variance-exponent.md): at equal variance, the margin gained nothing.

Equal variance did not mean equal speed. On a million passages and the mixed profile, the percent of pairs in the scan's four stages
rose from 60.8, 27.1, 14.3 and 4.0 to 62.8, 29.4, 15.6 and 4.4, over three seeds. A variance exponent of 0.54 instead of 0.5 brings
that back to 61.9, 27.7, 14.5 and 4.0, and is in the final fit above. So all four seeds reach 0.52, and party names pay 0.01 to 0.03
for it. Fitted alone, ACORD scores 0.639 (before: 0.655 and 0.648; format 1: 0.596) and STARD 0.478 (0.483 and 0.479; 0.450).
Over CUAD, "termination for convenience" has 8, 7, 9 and 8 labelled clauses in its top 10, and "non-compete" 6, 4, 6 and 5.

# Re-ranking

**Problem.** 128 dimensions cannot hold every exact term, so BM25 wins on CUAD, STARD and party names. The gateway has the texts
of the top 50 anyway, but a score must not depend on the shard count, or on passages that the caller's wall hides.

All statistics come from the bundle. Terms are matched by key, not by row, so words and pairs that the fit never saw count too.
The pristine bundle's tokenizer is used, which no injected fault reaches.

One change at a time from a BM25 weight of 0.5, k1 1.2, b 0.75, and weights of 0.25 for whole words and pairs.
[embedding-model.md](embedding-model.md) defines the columns.

| Change | Mean | ACORD | CUAD | MAUD | STARD | Phrases | Names |
|---|---|---|---|---|---|---|---|
| No re-ranking | 574 | 637 | 443 | 532 | 424 | 823 | 750 |
| None | 606 | 678 | 488 | 527 | 515 | 928 | 896 |
| BM25 weight 0.25 | 598 | 675 | 472 | 538 | 495 | 922 | 884 |
| BM25 weight 0.7 | 608 | 681 | 500 | 519 | 523 | 932 | 896 |
| b 0.4 | 614 | 691 | 499 | 528 | 518 | 933 | 892 |
| k1 0.7 | 607 | 687 | 494 | 530 | 517 | 928 | 899 |
| No whole words | 603 | 676 | 484 | 527 | 515 | 918 | 871 |
| No pairs | 610 | 676 | 505 | 524 | 515 | 920 | 885 |

**Decision.** A weight of 0.6 and b 0.5, which give a mean of 613. Pairs stay for phrases and names.

## A whole word outranks a shared prefix (format 3)

For the query "counterclaim", a passage that repeats "counterpart" outranked one that has the word, because both have the stem
"counte" and BM25 rewards repetition and brevity. Capping the count of a stem without its word is not enough: a long passage with the word
still loses to a short one without. So the saturated count has a threshold, below which the first cannot fall and above which the second
cannot rise. Formats 1 and 2 keep their scores.

One fitted model with 24 axes, whose terms were still stems, its top 50 by `model distances`, nDCG@10 or precision times 1,000. "English" is the mean of nine rows.

| Variant | English | STARD | Phrases | Names |
|---|---|---|---|---|
| No re-ranking | 529 | 471 | 938 | 961 |
| As in format 2 | 530 | 518 | 950 | 971 |
| Only a cap, of 1 | 532 | 518 | 952 | 972 |
| Threshold 1 | 532 | 512 | 952 | 973 |
| **Threshold 0.8** | 532 | 515 | 952 | 973 |
| Threshold 0.5 | 531 | 518 | 952 | 973 |
| Threshold 0.8, BM25 weight 0.4 | 532 | 510 | 948 | 969 |
| Threshold 0.8, whole words at 0.5 | 532 | 515 | 952 | 970 |

The guarantee costs nothing. Re-ranking itself now adds little in English, since the distance already counts terms; it still helps
Chinese, phrases and names.

Without re-ranking, a fitted model's codes could still outweigh the word's term. For 300 one-word queries on a quarter of CUAD, a passage with
only the prefix beat one with the word in 5 cases, and in 7 with a model fitted on MAUD. A query of one token now gives its terms the
largest weight sum, which left no such case.

With the final terms, whole words and ordered pairs, the weight of BM25 was measured again. It stays 0.6, as in format 2.

| BM25 weight | 0 | 0.2 | 0.3 | 0.45 | 0.6 | 0.9 |
|---|---|---|---|---|---|---|
| English | 535 | 539 | 539 | 537 | 537 | 533 |
| STARD | 491 | 508 | 514 | 518 | 524 | 526 |
| MAUD, one of the nine | 568 | 556 | 550 | 539 | 528 | 507 |
| Names | 963 | 969 | 971 | 971 | 972 | 975 |

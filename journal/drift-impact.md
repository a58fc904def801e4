# What an undetected or an aligned drift does to results

**Problem.** Exact detection and re-embedding are expensive. Would it do to tolerate a small drift, or to map a
drifted shard's vectors back with a rotation fitted on the anchors?

`build/bench/drift_impact_study MODEL passages-*.jsonl.gz` drifts every vector in one of 16 shards of 79,157 real
passages, and searches exhaustively for 1,000 held-out passages. "Aligned" applies the orthogonal Procrustes fit
over all 10,000 anchors to the stored codes, restores their length and rounds again.

Share of top-10 lists with a wrong member (in parentheses: or a wrong order):

| Fault | Undetected | Aligned |
|---|---|---|
| weights, 0.02 | 4.8% (17.1%) | 4.8% (17.1%) |
| rare_token, "escrow" | 0.0% (0.0%) | 0.0% (0.0%) |
| tokenizer | 48.7% (48.8%) | 48.9% (49.0%) |
| tokenizer, non_ascii | 9.5% (16.2%) | 23.6% (39.6%) |
| normalization | 48.2% (48.9%) | 48.3% (49.2%) |
| normalization, unicode_form | 1.9% (2.3%) | 10.6% (28.6%) |
| scale, +2% | 9.9% (29.0%) | 7.0% (23.1%) |
| scale, -2% | 10.2% (30.0%) | 7.6% (25.1%) |
| scale, +0.01% | 0.3% (1.0%) | 0.3% (1.0%) |
| projection | 48.5% (48.5%) | 10.7% (28.3%) |
| partial_upgrade | 48.5% (48.5%) | 48.4% (48.4%) |

48% is about the ceiling: it is the share of lists that hold any passage of the drifted shard.

- A scale error of 0.01% already changes one list in a hundred.
- Alignment helps much only against a refitted projection, and still leaves 11% wrong. Even the exactly known
  scale leaves 7%, because stored codes have been rounded once and are rounded again.
- Alignment makes narrow drifts worse. The anchors are rich in non-ASCII text, so the fit turns the shard's
  undamaged vectors too.
- The rare token changed none of these 1,000 lists. Sampling answers would not find such a drift.

**Decision.** The fits only explain a drift. Vectors are repaired from text or copied from a verified replica.

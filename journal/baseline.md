# The baseline

The tag `baseline` is commit `419531297bfd17b6eb9d82749c50c0360ec9b2ff`: the first whole version, with an
exhaustive scan in rounds.

```sh
bench/single_shard.sh up DIR 5000000 passages-*.gz
bench/single_shard.sh run DIR --mix 1,1,0 --find-capacity --rate 900 --duration 6 --warmup 1 --check-count 300
```

## With AVX-512 VNNI

One run with steps of 8 s, at `7e7ef25`, which has the same index. AMD EPYC (Zen 5), on a machine that other jobs
kept at a load of 60 to 110.

| Measure | Figure |
|---|---|
| Capacity at p99 ≤ 50 ms | 653 answers/s (p50 25 ms, p99 40 ms); 670 failed |
| Answers checked, and wrong | 300, 0 |
| `driftless load` | 63,600 passages/s |
| Node memory after the load | 1,192 MiB |
| `plain_scan_benchmark`, 96 queries | 2.26 billion comparisons/s per core; AVX2 0.29 |

## Alternating with `e7b7428`

Three runs each, in turn, on an otherwise idle AMD EPYC machine. Its processor flags were not recorded. Its rates
match those of the AVX2 kernel on Zen 5, so it most likely lacked VNNI.

| Measure | `baseline` | `e7b7428` |
|---|---|---|
| Capacity at p99 ≤ 50 ms | 0, 0, 0 | 347, 365, 482 |
| p50 at 267 and 356 queries/s | 155, 154, 163 ms at 267, with over 1% misses | 16, 19, 14 ms at 356 |
| Highest tested rate with 99% full answers | 178 | 800 |
| Wrong answers of 900 checked | 0 | 0 |
| `driftless load`, once, both at the same time | 78,400 passages/s | 91,300 |
| Node memory after the load | 1,186 MiB | 1,640 MiB |

One pass of the baseline takes 55 ms there, so it meets the objective at no rate. The new version is limited by
its hardest queries: one exhaustive pass, or a million candidates, uses up the 50 ms. In single runs with steps of
4 s it reached 208/s with k = 100, 4,066 with the 0.1% filter, 232 with the 50% filter, 509 with 100,000 identical
passages, 215 with a tenth of the queries off-topic, and 16 with all off-topic.

## Against `8190146` on mixed traffic

One replica of 5 million passages, format 1, four Zen 3 cores with AVX2, three alternating runs in steps of 3 s. None of 3,600 checked answers was wrong.

| Searches/s | Baseline, peak at any latency | `8190146`, within 50 ms |
|---|---|---|
| Mixed | 246, 230, 229 | 1,000, 904, 1,000 |
| Keywords and clauses | 276, 293, 286 | 1,618, 1,426, 1,578 |

The baseline met 50 ms at no rate: its best p99 was 66 ms.

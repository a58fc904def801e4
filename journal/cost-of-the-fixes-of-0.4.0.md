# What the first fixes of 0.4.0 cost

`069f0b13` and `d1597b60` ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each cell lists every run.

```sh
bench/security/measure_overhead.sh DIRECTORY 400000 3000 passages-cuad.jsonl.gz  # With one seed, for 10 s
bench/document_costs.py build/driftless DIRECTORY/model passages-cuad.jsonl.gz --measure writes --measure small-files --measure changes
```

| | 0.3.0 | With the fixes |
|---|---|---|
| Processor time of a search, µs | 751, 722, 751 | 808, 743, 680 |
| The same with TLS and a key | 884, 910, 844 | 903, 902, 846 |
| p99 at 3,000 searches/s, ms | 6.0, 5.2, 5.4 | 12.1, 5.8, 4.7 |
| The same with TLS and a key | 29, none (2.8% missed), 16 | 78, 71, 24 |
| Searches of 29,831 that were not full, without TLS | 0, 0, 0 | 6, 6, 6 ([bug 106](bug-106-ambiguous-bounds.md)) |
| Load of 400,000 passages with TLS, s | 5.3, 4.6, 5.1 | 5.8, 6.0, 5.1 |
| Put, ms | 3.9, 4.0, 3.5 | 4.5, 3.8, 3.4 |
| Document write, ms | 11.7, 11.4, 10.4 | 11.9, 12.3, 11.4 |
| Load of 3,000 files, s | 0.56, 0.55, 0.52 | 0.65, 0.58, 0.61 |
| Update of about 38,000 passages, ms | 661, 625, 601 | 550, 621, 606 |
| Delete of as many, ms | 294, 289, 284 | 256, 287, 357 |

The load with TLS may be slower. The fix of bug 908 changed every TLS read, but [timed by itself](bug-908-tls-close-notify.md#cost), with two gateway threads instead of one, it leaves the tail as it was.
